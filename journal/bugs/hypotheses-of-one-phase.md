# The table per phase had no hypothesis for several phases

**Found by** the [review of the estimator per phase](../phases-review.md), as K32 and K34 to K37.

**How it showed.** A moved lateral, a joint in all wires, an opened ring or an open conductor left magnitudes 0.01 to 0.03 pu off without a suspect zone. Good sensors on coils between phases were certain faults.

**Cause.** Each hypothesis acted on one phase's tree inside one feeder, and the trees lacked the power that moves between phases.

**Fix.** See [hypotheses across phases](../hypotheses-across-phases.md), which also has the outage of a few metered loads, the hidden sag, and the false flags in dense meshes.

**Tests.** `test_phase_errors.py`, `test_exact_flows_of_a_coil_between_phases_are_no_sensor_fault`, `test_error_bars_cover_the_outage_of_a_few_metered_loads` and `test_error_bars_cover_a_sag_that_the_only_voltage_sensor_hides`.
