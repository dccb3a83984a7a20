# Fault runs under field conditions

## Problem

The [earlier fault runs](fault-runs.md) had clean readings and mostly 800 buses, and predate the present estimator, topology
writer and consensus recovery. A model that wrote none of that code repeated the check at 40,000 buses under `--conditions field`.
**The checker failed.** No limit was changed, and none of the findings below was fixed during the check.

## Method

Two runs of 440 s on separate VMs with TLS: at af90c84 with generator seed 1, and at f25bcd5 with seed 2. Five deployments ran side
by side, each with its own client VM and a switching event in every second snapshot. VM speeds differ by up to a factor of 2.

| Deployment | Load and checker | Published of 220, per run | Hits |
|---|---|---|---|
| Three four-core servers | `run`, with 21 scenarios | 194, 174 | |
| Five four-core servers | The same | 190, 175 | |
| Three and a witness | `replay`, with meters 300 to 1,400 ms late and a dead stream; `observe-area`, and `observe` of two substations | 199, 196 | 177, 126 |
| Four two-core servers | `replay`; `observe-area` | 210, 183 | 203, 176 |
| Three two-core servers, 800 buses, 500 ms | `run`, with 21 scenarios | 774, 720 of 880 | |

Except with the witness, a second client reported a chattering feeder breaker for 75 s and storms for 45 s, up to 2 s late:
92,556 changes, merged into the records. The readings of `run` do not follow those. `run` also had 80 s of jittering meters
and a dead stream. Its solves at 40,000 buses were distributed by calling `check_publication` on 192 cores.

There were **1,871 faults**, 1,567 of them at 40,000 buses. A fault counts once per deployment.

| Fault | Count |
|---|---|
| Kill, and pause of up to 3 s, of one node | 857 and 868 |
| Partition | 55, of which 20 one-way |
| Power loss | 40, of which 30 of all machines; after 11 of those one stayed down |
| Packet loss; slow disks; paused machines | 15; 15; 10 |
| Old disk; empty disk | 8; 3 |

## What held

Every check that is not named below passed, with 278,243 border values, 60,409 repeated reads, 29,172 reads of `latest`,
113,951 topology acknowledgements and 559 audits. All clusters were healthy afterwards.

Eight edits of `test_promise_checker.py` were applied to copies of the 40,000-bus records, at least one for each of promises 1 to 5.
Each added the expected violation. The unedited control violated only `standard_deviations`.

## Failed checks

| Check | Failure | What is known |
|---|---|---|
| `voltages`, `standard_deviations` and `observability` at 40,000 buses | 177 of 319 solved estimates in the first run, and 176 of 217 in the second. Per estimate, up to 25 angles miss the limit, by up to 4 times, and up to 15 sigmas, by -49% to +67% against 30%. Magnitudes miss it in two estimates, by up to 1.2 times. All four substation records fail too | In the first run they repeat with the scenario, are alike on both clusters, and begin before the first fault. For the one estimate examined, `gridse estimate` on the recorded frames gives exactly the cluster's values. Its RMS error against the truth is 7.03e-4 pu, the reference's 7.02e-4, and its coverage 95.3%. So estimator and reference disagree, but this could mask a small error that a fault causes |
| `observability`, in five of those estimates | Up to 101 buses have another status | The reported bus is `stale` where the reference has `deenergized` |
| `voltages` or `standard_deviations` at 800 buses | 4 of 1,136 estimates, by up to 4.7 times | The three of the first run lack `Almora-pmu`. Two fall in the chatter and have suspect zones; in one of them the RMS angle error is 6.0e-3 rad against the reference's 1.3e-3. The third has a late change, no suspect zone, and 87 sigmas up to 47% too small. `gridse estimate` reproduces all three within 2e-5 pu. The fourth is 1% over its limit |
| `last_fresh` | One estimate has a null `last_fresh_snapshot_id` for 598 zones | It is the first after the history below. [The manual](../docs/storage.md#blobs-that-only-a-failed-store-has) permits that, and the checker does not |

The replayer also saw two estimates with RMS errors of 0.005 and 0.02 pu and no suspect zone. A change was too late for both. [weak-evidence.md](weak-evidence.md) has the likely cause.

## Outages

In the second run, store C was cut off for 22 s during the chatter. Then all machines lost power, A stayed down, and B started on an old disk.
Three servers waited for A, as designed, and the deployment with a witness resumed. **Four servers published nothing until A returned
28 s later**, although etcd voted within 1 s. The coordinator withdrew the layouts and skipped the checkpoints of versions 513 and 257;
topology changes got 503. The likely cause, not confirmed, is that archived changes existed only on A: the log is archived in
blocks of 256 versions, which chatter fills in seconds, and nothing replaces those blobs. The deployment with a witness had no chatter.

Five servers skipped 13 snapshots from the moment that two of them were cut off. Those two had both coordinators, so this is a
[documented limit](../docs/promises.md#progress). A third coordinator would have covered that pair, but not the three pairs of stores.

The cause of the first outage, the null `last_fresh_snapshot_id` and seed 2009385 were later [confirmed and fixed](hinted-handoff.md).

## Simulator

Seeds 2,000,000 to 2,099,999 have the same three violations at both commits, none of a promise. With `--consensus` they have none at af90c84.

| Seed | Violation | Trace |
|---|---|---|
| 2009385 | recovery: topology change "activation-0" is not acknowledged | The activation is logged. The gateway then cannot read a blob that only the stopped store has, apparently for the reply's model comparison, and answers 503 |
| 2067117, 2084752 | availability: a snapshot has 1 stale zone | The period is 200 ms, and the snapshot waits for a missing frame. A correction goes to a faulty worker, and the coordinator drops the feeder within 6 ms of asking its twin. [Fixed since](cutoffs.md#an-election-after-the-input-cutoff) |

## Not checked

Later commits; clock faults; full and corrupt disks; membership changes and model activation on real machines; MQTT and C37.118.
Of the estimates of `run`, 497 were not solved because they were suspect and a change was too late, and 58 for lack of time.
