# An open earthing switch made `gridse-import` refuse a feeder

**Found by** an independent tester, who compared the imports before and after the [check of voltage bases](imports-drop-unknown-data.md).

**How it showed.** A circuit with an open earthing switch, or an open tie between different phases, got "no voltage base fits its 4690 V to ground". Release 0.4.0 imported it correctly.
With a disabled standby source out of phase, that release gave 12.47 kV buses the base 4.8 kV.

**Cause.** The bases are checked against the voltages with every element closed, and closing such an element is a short circuit.

**Fix.** If a bus's solved voltage fits its base, and closing lowers it, the solved voltage decides.

**What remains.** A bus that is de-energized in the file has only the voltage with every element closed.

**Test.** `test_open_element_that_would_short_the_feeder_changes_no_voltage_base`.

**Cost.** None in time or format.
