# A faulty head sensor above pseudo loads prevails against good voltmeters

**Found by** black-box testing, as a regression of 98b5b783. Release 0.2.0 does not have it. **Open.**

**How it shows.** A head sensor has a gain of 2, the loads have pseudo values, and four good voltmeters show the normal drop. A loading of 0.59 is published as 1.14 and raises an alarm. Nothing is rejected or suspect, and `calibrate` can miss the sensor.

**Likely cause.** `is_refuted` ignores voltages. The widened loads are independent and may have either sign, so they fit any voltage profile.

**Not tried.** A comparison with the voltage drops. [Marking the feeder suspect](widening-rejects-transformer-sensor.md) would not prevent the alarm, because a value in a suspect zone can raise one.
Undoing 98b5b783 would restore a [worse bug](pseudo-loads-hide-overload.md).

**Test.** `test_head_sensor_shows_no_false_overload_against_good_voltage_sensors` in `test_feeder_pairs.py` is a strict expected failure.
