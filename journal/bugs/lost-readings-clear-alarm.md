# A dead stream cleared an undervoltage alarm

**Found by** black-box testing.

**How it showed.** A 400 V grid was at 0.90 pu. Its meters fell silent, its buses became `inferred` at 0.97 ± 0.010 pu, and the alarm cleared.

**Cause.** Any value two standard deviations inside the limit counted as a recovery. A prior describes usual loads, and a violation is evidence that these are not usual.

**Fix.** An alarm stores each element's standard deviation at its last significant violation. An `inferred` value whose standard deviation has more than
doubled since then counts as missing data.

| Option | Verdict |
|---|---|
| No `inferred` value clears | A bus without a meter could raise an alarm and never leave it |
| Only if it was `estimated` at the violation | Misses the unmetered bus whose neighbors' meters die. It would also hold a bus that is on the border of the two statuses |
| Require the full significance | The prior was 7 standard deviations from the truth. A slightly higher one would still clear |
| Hold the alarm while a stream of the feeder is missing | Misses silent sensors in a live stream, and one stream that is dead for good would hold every alarm |

[Pseudo values and a gradual loss](substitutes-clear-alarm.md) later widened this rule.

**Test.** `EvaluationTest.ValueThatFallsBackToItsPriorsCountsAsMissing`. `UncertainValueDoesNotClear` had expected a prior to clear a measured violation; it now starts from an inferred one.

**Cost.** Four more bytes per element in etcd. If the readings never return, the alarm stays active with `data_missing`, like that of an unobservable bus.

**Later.** [One rule by sensitivity](../alarm-exposure.md) replaced this fix, and `lost_readings_test.cpp` its tests.
