# Shedding favored some substations, and could omit the largest for good

Suspected during black-box testing: of 26 estimates under overload, some substations were fresh in 3 and others in 21. A unit test with four groups
confirmed the rest of the suspicion: the largest was admitted only if all four draws began at it.

Each snapshot drew four ranges and took the one whose cost was nearest to the admitted cost, which is always the same few. Now one feeder is drawn, and the
candidates are the ranges that contain it. So each of n feeders is fresh in at least one snapshot of n on average. Cheap ones still are more often.

Cost: a snapshot that draws a feeder above the admitted cost carries that feeder alone, and may be skipped.

Test: `LoadSheddingTest.AdmitsTheLargestFeederAsOftenAsItsTurnComes`.
