# A large cluster with held meters never published its first estimate

**Symptom.** With `--conditions field,held`, 1.2 million buses had no hit in 12 snapshots. At 80,000 buses on four cores, the first six were skipped, and all later ones were hits.

**Cause.** With the default tolerances a held voltage is too uncertain to check the tap of its 400 V transformer, so each group deferred all of them, about 50, to its area.
Each adds variables to a dense factor and to its correction. The hosts fell behind and repeated their requests, so the workers sent 740 to 960 MB per snapshot instead of 1.3.
Learned tolerances check the taps, but only a published estimate yields evidence. So a cluster that was too slow for its first snapshot stayed so.

My first guess was the held voltages themselves, since a level defers every unchecked voltage. A count of the deferred rows by kind showed that no group deferred one.

**Fix.** A group defers at most eight taps, those with the largest expected squared error times their capacity. The others keep the variance of a fault, as they already did at an area.

| Deferred by a group, at 20,000 buses with default tolerances | Factors, kB | Largest difference from the estimate without groups, pu |
|---|---|---|
| Field conditions without held meters, before and after | 102 | |
| Held meters: every tap | 5,160 | 2e-6 |
| **8 taps** | 778 | 3e-5 |
| 4 taps | 606 | 3e-5 |
| 8 taps and 16 flows. Not chosen: it could also limit networks with few meters | 492 | 3e-5 |
| No tap and no flow | 80 | 6e-5 |

The same 80,000 buses then had 6 hits of 6, and the first snapshot's factors took 13 MB.

**Test.** `GroupEstimator.KeepsItsFactorSmallIfHeldVoltagesLeaveTheTapsUnchecked`.
