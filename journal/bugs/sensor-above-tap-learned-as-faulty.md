# The lone sensor above a wrong tap was learned as faulty

**Found by** black-box testing. With the substation's tap five steps off, the calibration listed the only 110 kV sensor, and that bus was then 0.06 pu off at 15 σ.

**Cause.** A rejected voltage counted as proven wrong if a reading at or beyond its bus was accepted. Readings beyond a tap changer prove nothing about the side that supplies it.

**Fix.** If no reading confirms the part of a feeder between its own root and its tap changers, a rejected reading there is unproven. That part's error bars cover it, and the calibration does not list it.

**Test.** `test_lone_sensor_above_a_wrong_tap_is_covered_and_not_listed`. **Cost.** A lone sensor there that really is off by less than 0.3 pu is never listed.
