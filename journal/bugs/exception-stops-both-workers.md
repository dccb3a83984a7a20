# An exception in one feeder stopped both of its workers

**Found by** an independent design review (review-14). No known reading triggers it.

**Symptom.** Only `DenseMeshError` was caught, and only upward. Any other exception of the estimator stopped the worker. The twin computes the same bits, so it stopped too, with all its other feeders, in every snapshot.

**Fix.** `DensityMonitor::run_task` catches every exception of a pure computation, and now also runs the downward pass. The status lists the message and the feeder.
The worker treats the feeder like a stalled zone: it repeats the pass without it. So the other feeders of a group stay fresh, which a dense mesh in one of them used to prevent.
After a failure on the way down, the second attempt at the factor cutoff takes that pass. The audit reproduces both cases, because the stale zones are an input of the pass.

An exception outside a single feeder, as in a group's reduction, makes the whole group stale. One between the areas skips the snapshot, and no longer stops a node.

**Test.** `GroupPassesTest`, which injects an exception in either direction.

**Cost.** While a feeder fails, each snapshot waits for the factor cutoff, as with a stalled zone.
