# A loading that covered a doubted sensor raised no alarm for a small overload

**Found by** an independent tester of [the wider loadings](loadings-ignore-listed-flow-fault.md), which caused it.

**How it showed.** Unmetered loads rose until a SimBench feeder's head was loaded to 1.03, and all sensors were good. Of 24 such overloads, 6 had no alarm, against 2 in 0.4.0.

**Cause.** The head's sensor was doubted, so the loading had a σ of 0.06 to 0.26. An examination that trusts the sensor raises such an alarm, but it began only beyond the deadband of 0.05, unless a reading was rejected.

**Fix.** A loading beyond its limit is also examined if its margin of significance exceeds the deadband. The estimate need not list the doubted sensor, so the rule does not depend on its causes.
The same 2 of 24 are missed again. In those, loads draw many times their specified power, and the head's sensor is rejected.

**Cost.** An examination for a feeder whose loading is between 1 and 1.05, with a σ above 0.0125. Its time was not measured.

**Test.** `test_small_overload_that_only_a_doubted_head_sensor_shows_raises_an_alarm`.
