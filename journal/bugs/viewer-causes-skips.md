# A viewer's requests made the cluster skip snapshots: fixed in part

**Found by** a review of the [fix for overloaded gateways](overloaded-gateways.md).

**How it showed.** A viewer asked both gateways for all voltages in 18 ways: three media types, with and without `area=0`, and three values of `allow_absent`.
Real processes, 40,000 buses, gateways at a duty cycle of 0.06 for the last 15 of 17 snapshots, on one loaded core:

| Readers | Code | Skipped | Published with shed feeders | Longest wait, ms |
|---|---|---|---|---|
| One query | Before | 0 | 0 | 294 |
| 18 queries | Before | 7 | 3 | 1,862 |
| 18 queries | After, two runs | 0 | 0 | 331 |

**Cause.** Each of those queries was standard, so its encoding counted as the gateway's delivery. Each had its own cache entry, although only three responses differ.

**Fix.** Standard queries with the same response share one encoding. The areas are checked first, so errors are unchanged. Cost: a cached response also needs the cached layout index.

**Tests.** `GatewayOverloadTest.EquivalentQueriesCauseNoSkip`.

## Further media types and other queries: an attempt that was removed

A viewer could still add two media types, and the whole network besides each area. Other queries delayed the delivery too: running responses held both threads of the read path,
and the encoding of a topology version and the decoding of inputs and foreign areas even had the priority of the alarms.

**Attempt**, in commit 98299e2f. The delivery is one encoding of each area, in the cheapest media type that is read. A further reader of an area can only make that cheaper. The delivery and the cluster's other tasks get
one more thread while readers occupy the others, and no response starts during a delivery. A response yields to only one, or a slow gateway would never answer it.
A pool with a lower priority of the kernel was not built: on a shared machine any other program would starve the readers.

**Cost.** A response can start one encoding later. Readers of a costlier media type than another reader's get late estimates instead of skips.
Readers still share the gateway's cores, and an area's only reader still counts, since [an overload must shed or skip](overloaded-gateways.md).

It passed `FurtherMediaTypesCauseNoSkip` and a test with random viewers.

Simulated threads share no core. Real ones do, so running responses still delay the delivery. With 120,000 buses, two clusters at once on three cores of a loaded machine:

| Readers; gateways' duty cycle | Measure | Before | After |
|---|---|---|---|
| Binary; 0.12 | Skips | Not run | 0 |
| Binary, JSON and CSV; 0.12 | Skips | 3 | 2 |
| The same; 0.15 and 0.18 | Skips | 0 | 0 |
| JSON and CSV; 0.055 ([an earlier bug](skips-hide-readers.md)) | The JSON readers' longest wait, s | 16, 14, 17, 27, 13, 17 | 25 |

So these runs show no gain, and the last row a loss. Its cause is not isolated. Three variants did not remove it, and were not kept:

| Variant | Longest wait, s |
|---|---|
| JSON counts instead of CSV, which costs about the same | 43, 18, 26 |
| Also the other media types count, one snapshot later | 29, 48 |
| All media types count again, with the new priorities | 38, 26 |

That leaves the priorities, which slow a reader that has fallen behind. So the attempt was removed, except that a topology version's encoding keeps the lowest priority.

## The second attempt, which stays

It keeps the choice of one encoding per area, and changes no priority, so a reader that has fallen behind has the same position in the queue as before.

- The other standard encodings of an estimate start when its delivery has ended. If they last until the next delivery, that queues behind them, so a lasting backlog still sheds.
- Other queries leave one thread of the read path free. The first attempt added a thread instead, which left the delivery a third of a shared core.

Real processes, 40,000 buses, 16 snapshots, gateways at a duty cycle of 0.25, and a binary reader. Both versions ran at the same time on three cores of a machine with a load of about 90, three times:

| Further readers on both gateways | Measure | Before | After |
|---|---|---|---|
| None, one run | Bus values on time, % | 100 | 100 |
| JSON and CSV | Bus values on time, % | 87, 87, 36 | 100, 81, 72 |
| | Estimates with shed feeders; skips | 5, 1, 5; 0, 2, 5 | 0, 0, 1; 0, 2, 1 |
| | JSON's median wait, ms | 929, 1,092, 1,290 | 1,054, 1,219, 1,291 |
| | Its longest wait, ms | 1,377, 1,654, 1,923 | 1,507, 1,858, 1,996 |
| Four loops that read the flows of random halves of the feeders | Bus values on time, % | 6, 3, 16 | 50, 73, 39 |
| | Estimates with shed feeders; skips | 11, 9, 12; 4, 6, 3 | 12, 2, 5; 1, 1, 3 |
| | Responses to the loops | 11, 7, 25 | 6, 10, 9 |

At a duty cycle of 0.06 both were overloaded without any viewer, and at most 5% of the values were on time.

**Cost.** A costlier media type is one encoding later, and can be late where feeders were shed for it before. Other queries have one thread less, which is half on up to five cores.

**Tests.** `FurtherMediaTypesCauseNoSkip`, `SaturatingViewerTest.CausesNoSkipOnTwoCoresAtCapacity` and `CausesNoSkipOnOneCoreAtHalfCapacity`.

**Second reading.** `CausesNoSkipOnOneCoreAtHalfCapacity` has the durations, requests and counts of `ViewerThatSaturatesTheOnlyCoreCausesNoSkip`, and now requires the result. So it is stricter.
It fails, like the test with two cores, if filtered reads may use the reserved thread. The cost above has the expected failure `JsonBesideABinaryReaderIsNotLate`.

## Still open: shared cores

A running response still shares the cores with the delivery. A fix must preempt it. The kernel's priorities do not under a CPU quota. Encoders that pause for the cluster's tasks were not built.

Expected to fail: `SaturatingViewerTest.CausesNoSkipOnOneCoreAtCapacity`.
