# The promise checker

## Problem

A torn or doubly counted estimate looks healthy: its borders agree by construction, and its labels are whatever the
cluster wrote. Comparing responses with each other finds only promises 2 to 4. The checker was written from the requirements,
the public interfaces, the user docs and observed responses, without reading `src/`. The source was
opened only afterwards, to plant bugs.

## Choices

| Question | Options | Choice |
|---|---|---|
| Oracle for values | `gridse estimate` or the audit: exact, but they share the estimator's code. The generator's truth: only accurate to several σ. Centralized WLS in Python | WLS on the frames that the writer recorded. The audit is an additional check |
| Which readings to solve with | All that were sent: wrong once one feeder lacks a stream that another has. Those that `/inputs` lists | `/inputs` only selects. The values come from the record, and two checks verify the selection |
| Source of frames | A power flow in Python for each snapshot, or an updates file that repeats | The file: it is encoded once, and a customer can use their own. Snapshots that are 61 apart are indistinguishable |
| Conflicting frames | Different noise, which needs a solve per combination, or a marker | Magnitudes times 1 + 1e-9. `/inputs` shows which frame each feeder used, and one solve serves both |
| Standard deviations | Sampled: 12% error, as large as a double count. Exact: one solve per bus | Exact, for two buses per feeder |
| Disk faults in CI | `LD_PRELOAD` does not reach etcd, which is Go. A small file system needs root. `RLIMIT_FSIZE` gives the wrong errno | `strace --inject` on the running processes |

Only the chosen options were built.

## Tolerances

The first run had 84 estimates at 800 buses, with two workers paused repeatedly.

| Estimates | Largest magnitude error | Largest σ error |
|---|---|---|
| 50 complete | 1.9e-5 pu (0.16 σ) | 0.09% |
| 22 with a missing stream or stale zones | 5.8e-5 pu | 0.5% |
| 10 whose switching was reported too late | 3.0e-5 pu | 0.3% |
| 2 more of those, with `suspect_reason` `switch_state` | 6.6e-3 pu (37 σ) | 207% |

`gridse estimate` reproduces the last row, so it is the estimator's treatment of readings that contradict the topology,
and not a tear. The checker exempts an estimate only if the log shows a late change *and* a zone is suspect. Values
computed under the new topology but labelled with the old one are not suspect, and the converse has no late change, so
both are still compared. The exemption covers 14 to 31% of the estimates in the fault runs.

The documented 10% on σ was too weak: the planted double count changes σ by at most 10.2%. Small σ are held to 2%.

**A wrong guess:** that one tolerance fits all estimates. With three to seven of ten streams missing, fault tests failed
with errors of 0.7 to 0.9 σ and σ off by 37%. `gridse estimate` reproduced them. The estimator limits its step along
barely determined directions on purpose, and its author stated the limit for that case: 3 σ, and the median σ ratio
within 10%. That is looser than the first check, and alone it would accept any value on an undetermined bus, so the
check `observability` was added with it. The first median was taken over each feeder's extreme σ, and failed with three
samples of 2.0, 1.36 and 0.94 where the median of all buses was 0.965. It now uses 255 random buses.

One result is unexplained. At 40,000 buses, before the degraded class existed, one of 5,712 σ was 2.14% off. The record
was too large to fetch and was lost. The same scenario offline, with all readings, is 0.03% off, and later runs at that
size stayed below 0.2% on well-determined estimates.

## What failed in the checker itself

- At 40,000 buses the writer's frames left 0.5 to 4.7 s late on average. Readers parsed 4 MB estimates under the
  interpreter lock, and every request made SQLite calls. Now nothing large is parsed per poll, readers are limited to
  2 MB/s, inserts are batched, and all but 20 streams are sent ahead of time. Published snapshots rose from 11 of 16 to
  15 of 16, where one has no frames on purpose.
- A cluster that never recovered made the checker exit with an error and no verdict. That is now a violation.
- It first required `too_late_for` for skipped snapshots too. The interface promises it only for published ones.

## Planted bugs

`planted-bugs.patch` applies to commit b559192, and the environment variable `PLANTED_BUGS` selects bugs in the resulting
executable. Run the named test with `--gridse`. With no bug selected it passes. There were eight patches at first, which took
eight builds, and half of them had stopped applying. One still applied, but to a path that no longer runs normally.

| Bug | Run | Violated checks |
|---|---|---|
| `torn-snapshot` | `test_sigkill_of_each_node` | `voltages` in 3 runs of 3 (at least 33 times the tolerance) |
| `torn-topology` | `test_pause_of_each_node` | `voltages` (at least 57 times) and `standard_deviations`, in 3 of 3 |
| `unguarded-topology` | `test_pause_of_each_node` | `topology_version` and `voltages` in 1 run of 3; the bug needs a commit to land during a topology append. The simulator finds it in 2 of 300 seeds |
| `border-value` | `test_sigkill_of_each_node` | `borders` (rounding differences) and `audit`, in 3 of 3 |
| `write-behind` | `test_sigkill_of_every_process` | `durability`, in 2 of 2 |
| `no-fsync` | Three VMs under the machine faults of [the last run](fault-runs.md#the-run-at-9708f97) | `durability` (745 reads, before the final read was interrupted). So its power losses do discard unsynced writes |
| `latest-from-cache` | The same | `latest_order` (192 of 12,787 reads) |
| `filled-in` | `test_sigkill_of_each_node` | `observability` and `voltages`, in 3 of 3 |
| `double-count` | `test_sigkill_of_each_node` | `standard_deviations` (5 times the tolerance) and `audit`, in 3 of 3. **Not** `voltages` |

The two VM rows ran in one executable. Pauses and slow processors did not expose `latest-from-cache`; it takes a
partition that clients can cross. The test for loss of quorum therefore asserts the 503 directly, and fails on this patch.

## What the observers of a large network check

`observe-area` reads each estimate and `latest` in the binary form from the area's two gateways, 0.6 periods after the
snapshot's time. Afterwards the observer of area 0 audits every fourth estimate. One gateway recomputes the whole network for that, so pass
`--no-audit` on a production cluster, or if that gateway lacks the memory. `observe` runs the readers above, filtered to the scope's feeders, on those gateways and on one other.
Its readers pause for `--poll-interval` periods (default 0.05); raise that with many observers, because `latest` costs an
etcd write. Afterwards it reads the weights of each estimate, for which a gateway recomputes the area and requires an operator's token. It solves every Nth estimate, and those before and after each switching in its region.

| Promise | `observe-area`, for every bus of every estimate | `observe`, in its scope | `merge` |
|---|---|---|---|
| 1 | The ID and version, against the topology log | The same. The inputs of every estimate, and the voltages by the two solves below | All records have the same status and version for each snapshot |
| 2 | Every zone that has a bus of another area, and 32 other zones per estimate | Up to 32 zones per estimate | |
| 3 | Every outcome again from both gateways, against the bytes read during the run | The same, from three gateways | |
| 4 | `latest` and events | The same, also at the moment of publication | |
| 5 | Outcomes and statuses. `last_fresh_snapshot_id` once the zone has been fresh in the area | The same, and missing streams and observability | If every area has a record: the count and the sum of their bus IDs |
| 6 | In area 0, the audit. It shows a substation that the reduction tree counted twice | In part: the weights, and each compared σ is at least that of the first solve. Above that of the second, [a reading's error must explain it](bugs/observer-trusts-area-weights.md) | |
| 7 | The log's order, unique `request_id`s and `too_late_for`, but not the acknowledgements | The same | |
| 8 | Every snapshot | The same | |
| 9 | In area 0 | | |

| Solve | Tolerance |
|---|---|
| With the scope's outside neighbors, and the buses next to them, fixed at their published values (up to 1% of a substation). The network-wide optimum is the optimum of this problem too. Omitted, and counted in the report, if one of those buses has no value | As for a whole network |
| With no bus fixed. It lacks the other substations' readings, and tests the fixed buses too | 2e-4 + 6 σ of that solve |

Readings that a load transfer brings in from other streams are taken from the estimate's inputs. A feeder that has a bus with elements outside the
scope's files is compared only with the second solve, and its priors are not checked; the report counts its buses.

Outside the observed scopes no value is solved. There, `gridse replay-report` gives the largest error against the truth. The
replayer sends each frame twice, but no early, missing or conflicting frames. To check a cluster with several areas
exactly, use `run` on a small network with a small `--area-size`.

| Per snapshot | Record | CPU time during the run | Afterwards |
|---|---|---|---|
| An area of 40,000 buses | 1.5 MB | 50 ms | 0.7 s |
| A substation of 3,000 buses, with the options above | 1.4 MB | 50 ms | 0.2 s, and 1 to 4 s per solved estimate |
