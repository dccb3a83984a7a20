# A faulty head sensor above pseudo loads gets the transformer's sensor rejected

**Found by** black-box testing, as a regression of 98b5b783. Release 0.2.0 does not have it. **Open.**

**How it shows.** A head sensor has a gain of 2.5 to 4, and the loads have pseudo values. The good sensor of the transformer above is rejected in up to 8 of 8 snapshots, and a loading of 0.59 is published as 0.52 ± 0.88. `calibrate` still finds the faulty sensor.

**Likely cause.** `is_refuted` sees only the feeder's own tree, so the pseudo loads widen and no longer decide between the two sensors.

**Attempt.** A prototype, which was not committed, marked a feeder suspect if it widened for a reading that no flow at or above it confirmed. The good sensor was rejected as often.
That rule also marks every true load rise behind a lone head sensor, and a suspect zone clears no alarm. Undoing 98b5b783 would restore a [worse bug](pseudo-loads-hide-overload.md).

**Test.** `test_head_sensor_gets_no_good_transformer_sensor_rejected` in `test_feeder_pairs.py` is a strict expected failure.
