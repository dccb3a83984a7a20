# One pass missed the checker's limit beside a closed tie

**Known** as the [rest of K9](one-pass-misses-limit.md). The fault tests' workload was replayed offline, with random missing streams, late changes and stale feeders.

**How it showed.** Magnitudes were up to 1e-3 pu from the reference, 3.4 times the limit, in the feeders at a closed tie between two substations. `--converge` had no such error.

**Cause.** A feeder does not know the flow through its tie when it linearizes. That flow turns its buses against each other. The rotation is removed exactly only at the factor's first voltage, which was an arbitrary border.
A magnitude reading at the angle `d` from there has the error `d² / 2`, with the same sign for all of them.

**Fix.** The bus with the least sum of squared impedances to the voltage sensors, along the paths between the borders, becomes the first column of its zone's and its feeder's factor (`rows/anchors.cpp`).
For sensors spread evenly along a line, that divides the mean of `d²` by four. The bus depends only on the plan, so the cached partitions hold. The factor's format is unchanged.

| Estimates beyond a limit | Before | After |
|---|---|---|
| Of 3,000 of that replay | 11 | 3 |
| Of 360 with urban or dense meshing or sparse metering, seeds 101 to 120 | 6 | 2 |

| Option, not built | Why not |
|---|---|
| A second-order term in the step down | The border values already have the error, and are copied bit for bit |
| The mean rotation of the borders | It is worse where the sensors are near one end |

**Cost.** The factor of a feeder with several borders has up to one more variable. At 40,000 buses with urban meshing, four snapshots took 1.8 to 2.4 s of CPU time against 2.2 to 2.4 s, in three pairs of runs on a loaded machine.
One of the three misses is new: with a late change, stale feeders and one stream left, one bus's sigma is 15% too small.

**Left.** The far end of a long tie without sensors still turns by the whole angle. The factors of groups and areas got such a center [later](tie-flow-turns-group.md). The two cases with sparse metering did not change.

**Tests.** `test_one_pass_holds_for_an_unmeasured_flow_between_two_substations`, and seed 107 in `test_estimator_limits.py`, which was an expected failure. Each file has one for what is left.
