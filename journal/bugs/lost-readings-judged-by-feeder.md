# Lost readings were judged by feeder, so alarms stayed or cleared wrongly

**Found by** black-box testing. The [previous fix](permanent-substitutes-hold-alarm.md) left the first and caused the second.

**How it showed.** An overvoltage at night ended by day, but its alarm stayed active, because a 1 kW load had no meter, or a remote 5 kW meter had become a pseudo value.
Conversely, an overload of 135% cleared when a pseudo value replaced its only meter, because two of 50 other loads had pseudo values already.

**Cause.** A result does not say which readings an element rests on. Its standard deviation grows with the load, `inferred` can be permanent, and the shares are those of whole zones. Each earlier rule traded one error for the other.

**Fix.** The evaluation reads the inputs of the feeders with an open alarm, and of their substations. From the sensors that delivered, and not from their values, it computes each element's
[exposure](../../docs/alarms.md#lost-readings). A doubled standard deviation counts as lost readings only if the exposure has grown by enough to explain it.

| Option | Verdict (by reasoning, not measured) |
|---|---|
| Store whether the element was `inferred` | An element that always is could lose all its meters unnoticed |
| Scale the standard deviation by the feeder's load | Priors raise the estimated load too |
| Count the feeder's measured readings | Any meter counts, and one that returns hides one that fails |
| The share of substitutes in each element's variance | Exact, but needs a second covariance in every pass, and a new format of results |

**Tests.** `LostReadingTest`.

**Cost.** One more byte per element in etcd. A gateway reads one more blob per snapshot for each such feeder; the time is not measured.

**Left.** The exposure is computed on a feeder's spanning tree. Where it is unbounded, as in a loop, the earlier rule applies with both of its errors. The expected failures are
`InferredLoopClearsAfterARecovery` and `LossOfReadingsAmongManySubstitutesDoesNotClear`. A substitute that does not double the standard deviation still counts as evidence.

**Later.** [One rule by sensitivity](../alarm-exposure.md) replaced this fix, and `lost_readings_test.cpp` its tests.
