# Fault runs on separate machines

## Problem

Processes on one machine share a page cache and a loopback interface, so the tests in CI cannot lose unsynced writes or
be partitioned. Two planted bugs show the gap: [the checker](promise-checker.md#planted-bugs) caught a missing `fsync`
and a cached `latest` only on separate machines.

## Setup

AMD EPYC VMs with 2 to 3 ms round trips. Their traffic passes tunnels that use their own cores, and their speed differs
by up to a factor of 2, so waits from different runs are only roughly comparable. Two `gridse init` deployments with TLS
ran side by side, each with its own client VM: **three** four-core servers, and **twelve** one-core machines.

The checker ran at 800 buses with a period of 500 ms and a switching event every second. Cuvara's size would give a
quarter of the snapshots per fault, at over 100 times the cost to solve each.

Two independent sources of faults overlapped:

- A schedule of machine faults: power loss of one machine or of all, partitions (two-way, one-way, bridged, three-way),
  pauses, packet loss, clock steps, and slow, full, empty, old and corrupt disks. One machine per run lost its data.
- On every machine, random kills, pauses and CPU throttling of single nodes, lasting up to 3 s.

A fault counts once per deployment, however many machines it hits.

## Promises

Pairs of figures are three servers / twelve machines. The workload itself causes one skip in 14.

| Commit | Machine faults | Node faults | Published snapshots | Longest outage | Violations |
|---|---|---|---|---|---|
| c982eb4 | 56 | 113 | 409 of 457 / 391 of 458 | not measured | `borders`, `voltages`, `standard_deviations` |
| 210d4aa | 72 | 111 | 360 / 178 of 389 | not measured / 64 s | none |
| 747c609 | 29 | 275 | 723 of 848 / 611 of 851 | 14.5 / 31.5 s | none |
| 4428a7d | 72 | 145 | 237 of 423 / 345 of 424 | 74.5 / 13.5 s | none |
| 7d3e893 | 109 | 386 | 511 / 225 of 690 | 36 / 60.5 s | none |
| 77b14ed; the twelve with the timeout reset described below | 27 | 125 | 170 of 196 / 117 of 198 | 3 / 11 s | none |

The runs at 747c609 and 7d3e893 include the history in which plain etcd loses writes: stop C, commit for 26 s, stop A
and B, restore B's old disk, start B and C. The cluster waited for A and lost nothing.

At 7d3e893 the checker compared 878,316 magnitudes and angles with the reference (at most 31% of the tolerance), 43,474
border values, 23,531 repeated reads and 11,378 reads of `latest`. At Cuvara's size it ran for 16 snapshots per
deployment, without faults, and passed at 210d4aa.

## Findings, here and on one machine

| Finding | Outcome |
|---|---|
| A border bus that a stale zone owned was stale in the estimate, and had a value in its neighbors' reports | Fixed in 57d8cea |
| With one stream missing, five buses were 0.21 pu off with a σ of 3e-4 | Fixed in ec7dbc2 |
| A snapshot was skipped 402 ms before its time, after two clocks were fast one after the other | Fixed in 541e79e |
| `last_fresh_snapshot_id` was null, or named a snapshot in which the zone was unobservable | Fixed in 541e79e |
| The first snapshot of a replay took 1.0 to 1.6 s or was skipped, because the replayer connected only then | Fixed in cf3f4c5: 411 / 716 ms |
| TLS handshakes of hedged calls starved a recovering etcd member on one core: the 64 s outage | Fixed in d426158 |
| A member whose files were corrupted while it ran kept voting. A healthy member restarted, discarded its log and received corrupt values. One good copy remained during the 74.5 s outage | Addressed in 2d29bb6. It has not recurred, but no later corruption was reported as hitting a value, so these runs do not confirm the fix |
| On one core, a recovering etcd member was stopped in the millisecond in which it began to vote, again and again: the 60.5 s outage. Voting reset the backoff of its timeout, but not the elapsed time | Fixed. Resetting `stalled_tick_count_` too reduced the longest outage to 11 s, in one run of the same machine faults |

Corruption of a *running* member came from a mistake: the fault script at 210d4aa failed to stop one machine first. It
found more than the intended fault, so later runs did it on purpose.

libfaketime was the wrong tool for clock faults. On two cores the test failed 5 times in 5, with a gateway that never
became ready again. Asio arms an expired timer with an absolute `timerfd` deadline, and libfaketime with a positive
offset moves that into the future. (The message of 7d3e893 says that offset zero does so too; it does not.) With a
library that shifts only the wall clock, 17 of 17 runs recovered.

## One machine failing at Cuvara's size

`gridse replay --preset cuvara --switch-every 5`. Each machine failed in turn for 5 to 6 s, every 12 s, at varying
points in the cycle. The figures include every snapshot.

| Commit | Fault | Deployment | Hits | p50 | Maximum | Over 750 ms |
|---|---|---|---|---|---|---|
| c982eb4 | Cut off | Three | 78 of 78 | 297 ms | 1,267 ms (the first) | 1 |
| | | Twelve | 77 of 78 | 621 ms | skipped (the first) | 4 |
| 210d4aa | Power loss | Three | 78 of 78 | 305 ms | 1,234 ms (the first) | 1 |
| | | Twelve; the replay began after the first three faults | 77 of 78 | 601 ms | 1,583 ms (the first) | 2 |
| 7d3e893 | Power loss, then each stateful machine cut off | Three | 96 of 96 | 370 ms | 544 ms | 0 |
| | | Twelve | 96 of 96 | 604 ms | 1,176 ms | 4 |

Three servers meet the goal of all hits within 750 ms. Twelve one-core machines have all hits, but miss 750 ms: 1,176 ms
as a gateway restarted, 960 and 778 ms as a cut-off stateful machine returned, and 775 ms around a worker's failure.
Three of the four follow a machine's *return*, not its loss.

The goal of at most 50 ms more during a fault is not met on twelve machines, where the loss of a worker adds up to
170 ms to the median. It is not shown on three servers: the waits around the six faults peaked 55 to 175 ms above the
median, those without a fault ranged from 276 to 474 ms, and the etcd leader was not recorded.

## Later runs

[machine-failure.md](machine-failure.md) has the causes of those waits. With its first five changes, 220 snapshots took up
to 585 ms on three servers (median 294 ms, 12 faults) and up to 1,150 ms on twelve machines (median 647 ms, 28 faults); all
were hits. The logs of that run were lost, so the 1,150 ms is unexplained. The checker passed at that time with 128 node faults.

At 432e5b8, after the estimator and the data path had become faster, six deployments ran side by side on 51 VMs. The binary
had the tracing patch. One machine at a time lost power, was paused or was cut off, for 4 s in every 11.1 s.

| Deployment | Switch in every | Faults | Hits | Median | Maximum |
|---|---|---|---|---|---|
| Three | 5th snapshot | 7 | 95 of 95 | 174 ms | 316 ms (the first) |
| Three | snapshot | 7 | 95 of 95 | 195 ms | 376 ms |
| Twelve | 5th snapshot | 16 | 95 of 95 | 328 ms | 520 ms |
| Twelve | snapshot | 16 | 95 of 95 | 339 ms | 486 ms |

The checker **failed** on the other two deployments, with 109 and 120 violations of `standard_deviations`: up to 2.2% against
a limit of 2%, also before the first fault. The estimator had begun to reuse a linearization point up to 3% from its
estimate. 021ed09 lowered that to 1.2%, and the limit is unchanged. Every other check passed.

## The run at 3ebcd74

The same six deployments, in one run of an unmodified binary.

**Promises: no violation in 662 faults.** There were 55 machine faults and 607 node faults (216 kills, 188 pauses and 203
throttles). They include three power losses of every machine, one of them with an emptied disk, and the old-disk history
described above. The checker compared 2,624,221 magnitudes and angles (at most 22% of the tolerance), 24,388 standard
deviations (27%), 117,486 border values, 66,890 repeated reads and 34,383 reads of `latest`. It did not solve 240 of the
1,918 estimates, because a change was too late for them and they had a suspect zone. Both clusters were healthy afterwards.
The twelve published 84% of their snapshots, against 33% at 7d3e893, whose machine faults were about three times as frequent.

**One machine failing: 640 of 640 hits, and at most 656 ms.** Two of the four runs had a switch in every snapshot. The
goal of 750 ms is met on both deployments.

**The goal of at most 50 ms more is not met.** Without the etcd leader's failures:

| Measure | Result |
|---|---|
| Median while a machine is down, worst role per deployment | 3 to 42 ms more |
| Median in the 4 s after its return | 26 to 66 ms more; above 50 ms in two of four deployments |
| Worst snapshot while a machine is down | 165 ms above the median between faults |
| Worst snapshot after a return | 283 ms above it |
| Worst snapshot between faults, per deployment | 112 to 206 ms above it |

The noise of these VMs exceeds 50 ms, so a limit per snapshot could not be shown on them. But the three longest waits on
twelve machines (526, 572 and 656 ms) all directly follow the restart of a machine with a store and an etcd member. In the
trace at 432e5b8, etcd calls took up to 134 ms then, and the two other stores received writes late. The likely cause is that
the member's rejoin competes with them for their one core. [A later round](machine-failure.md#second-round) moved
the rejoin between snapshots.

## The run at 9708f97

A model that wrote none of `src/` checked the nine promises of [promises.md](../docs/promises.md).
The tables follow below. Earlier runs had one area and few workers, so they never reached groups, relayed broadcasts or factors
on request. This one added two deployments with several areas and one with 34 workers. A fifth, with two planted bugs,
had the same machine faults as a control, and failed as it should.

There were 1,082 faults: 121 of machines, and 293 kills, 329 pauses and 339 throttles of nodes. Of these, 315 hit the 34 workers,
most of which had no feeder. They include two power losses of every machine, one with an emptied disk, and the old-disk
history. All four clusters were healthy afterwards.

**Two of 2,661 estimates failed a check.** No limit was changed, and the run was not repeated. The checks of labels, borders,
read-back, order, flags and the topology log found nothing, in 175,737 border values, 116,227 repeated reads and 56,270 reads
of `latest`. All 667 audits confirmed their estimate. 353 estimates were not solved, because a change was too late for them.

| Failure | What is known |
|---|---|
| With 11 of 15 zones stale, the median sigma was 0.0024 pu where the reference has 0.0003 | The voltages are within 6% of their tolerance. `gridse estimate` on the checker's dataset, which has unmetered loads in place of the stale zones, agrees with the reference. Within the one fresh feeder the ratio ranges from 0.87 to 34. The likely cause is the term of `solve_buses` that widens a sigma by the distance from the linear estimate, but that is not confirmed. **Open** |
| With 39 streams missing and no angle determined, one 110 kV magnitude was 1.9e-3 pu from the reference; the limit was 1.57e-3 | The truth is 1.02582, the cluster published 1.02520 and the reference has 1.02330, with a sigma of 4.6e-4. That is the [known false alarm](reference-estimator.md#the-promise-checkers-3-sigma) of the regularized reference. Without groups, `gridse estimate` gives 1.02594 |

A pass over that dataset with the same 11 zones left out does not reproduce the first failure either: the feeder joins its zones,
and its nonlinearity term is 3e-7 pu. In the cluster, the feeder's border buses had 1.1 times those sigmas, and only interior ones
were far wider. Forcing the feeder to keep its zones' factors gives that 1.1, but not the interior. The border disagreements
differ too: 2.8, 4.2 and 2.1 against 3.1. So the next step is a pass over the stored plans and inputs, not the dataset.

Six local rehearsals with node and disk faults had passed. They had no ill-conditioned estimate, and this run had 16, both
failures among them: it takes partitions to lose most of a snapshot's inputs and still publish.

**One machine failing:** 304 of 304 hits, and at most 619 ms. The limit of 50 ms more held on three servers, and was
missed by 3 of 72 snapshots on twelve machines, by up to 14 ms. On twelve machines, a switch reported 120 ms late now
sometimes arrives after the commit, which cost one hit.

### Tables: the checker

AMD EPYC VMs with TLS, whose network tunnels use their own cores; speeds differ by up to a factor of 2 between VMs.

| Checker, for 500 s | 3 machines | 44 machines | 14 machines, 2 areas | 6 machines, 4 substations in several areas |
|---|---|---|---|---|
| Buses and period | 800, 500 ms | 800, 500 ms | 800, 500 ms | 10,400, 2 s |
| Overlapping faults: of machines, and of single nodes | 23 and 191 | 34 and 413 | 34 and 223 | 30 and 134 |
| Snapshots published; the workload itself causes one skip in 14 | 805 of 1,000 | 846 of 1,000 | 796 of 1,000 | 214 of 250 |
| Estimates that failed a check | **1** | 0 | 0 | **1** |

The machine faults were power loss, partitions, packet loss, pauses, clock steps, and slow, full, empty, old and corrupt
disks. Single nodes were killed, paused or throttled. Most workers of the 44 machines have no feeder.

| Failed check | Estimate | Error |
|---|---|---|
| `standard_deviations` | 11 of 15 zones are stale | The median σ is 7.7 times the reference's. The voltages agree. The cause is unknown; a double count would lower σ |
| `voltages` | 39 streams are missing, and no bus has an angle | One magnitude differs by 1.2 times the tolerance. It is 1.3 σ from the truth, and the reference's is 5.5 σ from it |

### Tables: one machine failing

`gridse replay --cluster cluster.json --preset cuvara --switch-every 7`, while one machine at a time is killed, paused, cut
off, or both killed and cut off, for about 4 s and at varying points in the cycle. Waits are in ms, as median and maximum.

| | Three four-core servers | Twelve one-core machines |
|---|---|---|
| Faults, and those of the etcd leader among them | 25, 7 | 25, 7 |
| Hits | 152 of 152 | 152 of 152 |
| Wait in 20 control snapshots without a fault | 117, 134 | 179, 226 |
| While the etcd leader is down | 154, 619 | 190, 348 |
| While another machine is down, and in the 4 s after its return; worst role | 122, 167 | 205, 243 |
| Of those 72 snapshots, over 50 ms above the control's median | 0 | 3 |

| Further replays on the same clusters | Three | Twelve |
|---|---|---|
| Hits with a switch in every snapshot, reported 1 s ahead | 30 of 30 | 30 of 30 |
| The same, reported 40 ms (three) or 120 ms (twelve) after the snapshot's time | 30 of 30 | 29 of 30 |
| Hits while three disks are erased, 26 s apart | 45 of 45 | 45 of 45 |
| Healthy again after an erased disk | 9 to 17 s | 15 to 16 s |

In the one miss the estimate was committed before the switch, and flagged 3 zones as suspect. After the disks were erased,
all 60 earlier estimates read back identically.
