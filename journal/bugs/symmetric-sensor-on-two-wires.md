# A symmetric sensor on two opposite wires was 0.866 times too low

**Found by** an independent tester.

**How it showed.** An ammeter on a two-wire lateral gave a loading of 1.054 instead of 0.921 without a flag, and a correct voltmeter at a center tap was rejected.

**Cause.** The channel turned the second wire by 120°, although the two are 180° apart.

**Fix.** A center tap is recognized by its voltages without load. On a two-phase lateral the currents are 120° to 180° apart, depending on the loads, so the row takes 150° and a further sigma of 2%.

**Test.** The tests of the symmetric voltmeter and ammeter in `test_phase_sensors.py`.

**Cost.** A two-phase lateral with only loads to ground was exact, and is now 1.7% off, within that sigma. The mean current of three heavily unbalanced wires is still modelled as their positive sequence (K540).
