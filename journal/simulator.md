# The deterministic simulator

## Problem

A pass takes tens of milliseconds in a period of two seconds, and the dangerous histories need two or three events
inside one pass. Fault runs on real processes reach a few hundred faults and cannot replay one. Scripted tests cover
only the histories that their author thought of.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Clients call the gateway's HTTP service | Call `Ingest` and `Reader` | Event cursors, body caches and the JSON labels are part of the promises |
| Check each record when etcd applies it | Check the history at the end | Repair hides an early acknowledgement within a second. Only the disks at that instant show it |
| Recompute bit for bit with the production estimator | Compare with the reference estimator | Needs no tolerance, and costs 7% of a run. It says nothing about accuracy |
| A random subset of fault types per seed | One fixed mix | With everything on, the cluster is mostly down |
| 70% of faults start inside a pass or at a cutoff | Uniform times | A uniform time falls inside a pass a few times in a hundred |
| A mode in which only one machine fails | Safety checks only | A cluster that skips everything is safe. Most bugs below came from this mode |
| One `DelayFault` type for messages, etcd and tasks | One model each | Partitions, replay and slow disks are all "lose, delay or duplicate during an interval" |

The alternatives were judged by reasoning, not built. etcd is a map with revisions. Its client's hedging is modelled,
because that makes a transaction fail against its own duplicate.

**Cost.** The first version took 87 ms of CPU time per seed on a heavily loaded 32-core machine. The profile is flat:
about 30% in `malloc` and `free`, 22% in compute tasks, and the rest in messages and timers. Linking mimalloc gave
86.5 → 73.6 and 88.2 → 67.0 ms in two alternating pairs. A larger glibc thread cache gave 75.6 ms. Later additions to
the workload and the product brought it back to about 100 ms.

In a later profile 20% was in mimalloc's `operator new`, most of it at the load from the free list. jemalloc has 5% there.
With the variants sharing one core, three trials gave 99.7 → 87.0, 90.8 → 82.7 and 131.0 → 120.7 ms; tcmalloc was
similar. Storing an event's node beside its callback saves an allocation per timer, but gave 97.1, 89.6 and 123.6 ms with
jemalloc, and was dropped. No other function has more than 5%, and the checks take about a tenth, so what remains is the
product's own work.

## Bugs found

Seeds refer to the code of that moment; any change to the protocol or the generator changes what a seed does.

| Seed | Symptom | Root cause | Fix |
|---|---|---|---|
| 4410 | An estimate differed from its recomputation in the last bits | The factor codec dropped three fields of a deferred measurement, so the cluster solved a slightly different problem from the one-process pass | Encode them. The estimator had the same fix in progress |
| 51038, 63362, 86084 | Stale zones with one faulty machine and one missing stream, also at the default period | Coordinators that did not hear each other each published at their own shard cutoff. Those move with the messages received, so the cut-off one could be first. A stale zone also weighed no more than a missing slice | Contested attempts wait for fixed times, later for a worse attempt. A stale zone outweighs all slices |
| 22323, 31041 | A snapshot was skipped while the twin was about to publish it | Below a period of 2 s the skip cutoff precedes the commit cutoff, and a restarted or cut-off coordinator does not know of the twin's attempt | An early skip needs the twins' agreement |
| 26943 | A wait of 755 ms at a period of 200 ms | Caused by the previous fix: with the twin dead, a frameless snapshot held up the next one until its commit cutoff, and an election followed | A frameless snapshot that delays a later attempt is skipped 40 ms after etcd has answered |
| 19564 | A stale feeder with one faulty machine | Only the faulty worker had a complete pass, and it delivered no shard. Its twin had never been asked for a factor | Request factors also while a pass with one holder has no shard |
| 8626 | Stale zones after an election and a switch, at a period of 500 ms | The switch landed after the limit on postponing cutoffs, so the changed feeders got 0 ms | A restarted round may use the time up to the commit cutoff |
| 24457 | No recovery 5 s after the last fault | After its first rotation, a blob read asked one store per backoff interval of up to 3.75 s, even after an immediate "not found" | Each retry may ask every store |
| 30105 | A plan lacked its third copy after 30 s | Repair waited 10 s per batch for blobs that no store had any more, and runs one job at a time | Repair gives up on a blob that all of its stores lack |
| 10453 | A healthy cluster kept skipping after an outage | Every skip halved the feeders that load shedding admits, even an idle one. When no admitted feeder had a stream, gateways refused all frames | A skip without any work ends shedding |
| 11196, 13712 | Topology changes stalled, for a write timeout of 30 s | Two stores of a pending write began to drain. They acknowledge nothing, and the write never looked for their substitutes | A write restarts when the set of stores changes |
| 22590 | Two workers drained for ever | They were each other's twins. One step moves one twin per feeder, which left both in the placement, so it did not count as progress | Every step is written while a draining worker has a feeder |
| 21297 | A stale zone with one faulty machine during a drain | The faulty coordinator's push of the membership reached its twin but not a worker, which kept writing to the draining store | A coordinator also pushes a record that it has from its twin |
| 107268 | A healthy cluster skipped 29 snapshots after an overload | As in 10453, but frames for shed feeders now count as work, and two of the four feeders were cheap and had no sensors. Ignoring only their factors did not help | A skip that admitted no sensor ends shedding |
| 200038 | A blob was lost, after three disks were corrupted during a drain | That exceeds the promise's conditions, but the draining store still had an intact copy, and was removed because the others had files of that digest | Stores verify their copies of a draining store's blobs |

With the generator temporarily restricted to broken links on a coordinator's machine and late frames, 7 of 3,000 seeds
failed without the coordinator fixes and 0 of 8,000 with them.

The fixed publication times order two coordinators without any message between them, but cannot separate two attempts
of the same class. Announcing attempts through etcd would, at the price of a write and a read before each incomplete
publication. It was not built. The unopposed skip also leaves a narrow race at short periods. No seed has reached either.

## Long runs

| Commit | Seeds finished | Violations | Why it was stopped |
|---|---|---|---|
| `47d4ac1` | 80,000 | 0 | Load shedding was added |
| `9fad85e` | 10,000 | 1 | Seed 10453 |
| `3dc6f80` | 70,000 | 0 | The time for the run ended; 100,000 seeds take about 19 minutes on 10 cores |
| `77b14ed`, whose sources equal those of `3dc6f80` | 31,000, from seed 69,000 | 0 | Complete |

Every later run was completed. The protocol kept changing between them.

| Commit | First seed | Modes | Seeds | Violations |
|---|---|---|---|---|
| `3ebcd74` | 1000000 | all | 100,000 | [8](#the-eight-violations-at-3ebcd74) |
| `b3b37e9`, before a rebase | 2000000 | all | 40,000 | 0 |
| `ad28b9c` | 2100000 | all | 10,000 | 1 |
| `7d69463` | 2200000 | all | 10,000 | 0 |
| `7d69463` | 2300000 | `single` | 10,000 | 2 |
| `1ccf963` | 2400000 | all | 10,000 | 0 |
| `4b1668b` | 2500000 | `single` | 10,000 | 1 |
| `f43f0c7` | 2600000 | all | 15,000 | 1 |
| `dcf961a` | 2700000 | `single` | 15,000 | 0 |
| `72c6672` | 2800000 | all | 15,000 | 0 |
| `a88375f` | 2900000 | `single` | 15,000 | 0 |
| `c9e4e67` | 3000000 | all | 15,000 | 0 |
| `1a25ee6` | 3100000 | `single` | 15,000 | 0 |
| `f47f81d` | 3200000 | all | 15,000 | 0 |
| `63d90d2` | 3300000 | `single` | 15,000 | 0 |
| `eb59853` | 3400000 | all | 15,000 | 0 |
| `eb59853` | 3500000 | `single` | 15,000 | 0 |
| `7efddce` | 3600000 | all | 15,000 | 0 |
| `447edfe` | 3700000 | `single` | 15,000 | 0 |
| `29b6285` | 3800000 | all | 15,000 | 0 |
| `2e9f95f` | 3900000 | `single` | 15,000 | 0 |
| `ce937bc` | 4000000 | all | 15,000 | 1 |
| `c241985` | 4100000 | `single` | 15,000 | 0 |
| `6cd0a9e` | 4200000 | all | 15,000 | 0 |
| `c751072` | 4300000 | `single` | 15,000 | 0 |
| `c751072` | 4400000 | all | 15,000 | 0 |
| `b559192` | 4500000 | `single` | 15,000 | 0 |
| `eec12b1` | 4600000 | all | 10,000 | 0 |
| `bc63c56` | 4700000 | `single` | 10,000 | 0 |
| `732bb69` | 4800000 | all | 10,000 | 0 |
| `732bb69` | 1000000 | all | 100,000 | 2 |
| `0fd039a` | 1000000 | all | 100,000 | 0 |
| `0fd039a` | 5000000 | `single` | 20,000 | 0 |

## Mistakes in the simulator

- It expected a zone view to repeat that zone's shard. So it accepted a border bus that was `stale` in its owner and
  `unobservable` in a neighbor, which the black-box checker reported. It now expects the owner's value everywhere.
- It counted an unobservable zone as fresh for `last_fresh_snapshot_id`, as the code did. Both expectations had been
  written from the implementation instead of from the promise.
- Only one store's clock jumps in a seed, so it missed a bug with two clocks that were wrong one after another.
- Seed 6349 reported a blob with one copy. The final phase had destroyed a disk without recording its contents, 1 ms
  before an archive transaction arrived. The check is unchanged; the disk is now recorded like every other. A second model,
  which did not write the correction, read it and found it as strict. The record serves only the check that a blob had been
  *written* on two stores when it was acknowledged. The checks of repair and of reading back use the live disks alone.
- Corrupting a full disk threw an exception inside the fault injector.
- The first 15,000 seeds passed, which suggested that the protocol was right. Two planted bugs in the rules for
  incomplete replicas passed too. Such a replica can win only while a frame is missing, and the generator seldom combined
  the two. Independently broken links and a permanently silent stream then exposed the coordinator bugs above.

## Planted bugs

Each was compiled in alone, run on seeds 0 to 499, and removed.

| Planted bug | Failing seeds | Properties violated |
|---|---|---|
| A commit does not compare the topology head | 5 | provenance |
| A duplicated factor counts twice | 66 | provenance |
| Feeders may use different conflicting frames | 41 | provenance |
| A correction applies to any pass | 133 | no internal error 76, provenance 56, explicit gaps 1 |
| A manifest takes shards of any solve | 10 | explicit gaps 8, provenance 1, availability 1 |
| The same, without the border comparison | 26 | border agreement 17, explicit gaps 6, provenance 3 |
| One copy acknowledges a write | 464 | durability |
| A duplicated store reply counts twice | 44 | durability |
| A full disk's error counts as success | 16 | durability |
| A shard is reported before its inputs are durable | 5 | durability |
| `latest` answers from the gateway's memory | 15 | read order |
| `latest` reads etcd without a write | 24 | read order 23, durability 1 |
| A stale zone is not flagged | 28 | explicit gaps |
| A missing stream is not named | 153 | explicit gaps |
| A topology append does not compare the commit head | 8 | topology log |
| A repeated `request_id` is not detected | 305 | topology log |
| One store's clock sets the cluster time | 19 | clock safety |
| One worker per feeder | 45 | availability |
| A store does not rescan after losing files | 46 | recovery |
| A timed-out append is never retried | 14 | recovery |
| An incomplete factor is used at once | 0; later 13 of 3,000 | availability |
| An incomplete attempt is published at once | 0; later 1 of 3,000 | availability |

"Later" is the final generator in mode `single`. The last rate is too low for the 1,000 seeds of the quick set, so a
change to the coordinators' rules needs `--mode single` with some 20,000 seeds.

## The eight violations at 3ebcd74

`simulate --seed 1000000 --seeds 100000` was the first long run with model activation, draining and areas. A fix changes
what every seed does, so a seed that passes afterwards proves nothing. Each fix of the product has a unit test instead,
which failed with the fix removed.

| Seeds | Symptom | Root cause | Fix |
|---|---|---|---|
| 1056648 | A blob was acknowledged with one readable copy | A torn write of the same content under other stores hid the acknowledged row, and a read deleted both | One content per digest, below |
| 1023702, 1034393, 1047189, 1059279 | The third of three queued activations was not acknowledged | Transfers with a 30 s timeout backed off to 3.75 s. The topology log stood still for about 3 s after the last fault, while estimates went out without the waiting switches | A write probes every 200 ms, and backs off only its retransmissions. A read resets its backoff when a store that missed a probe answers again |
| 1038413 | A punctual frame was missing, with one faulty machine | The faulty coordinator reached etcd and the stores, but only its own machine's worker. It placed every feeder there | A coordinator that hears no other machine's worker keeps one of them as the twin |
| 1064838 | A zone was stale, with one faulty machine | The same placement. After a partition the coordinator heard the stores before the next heartbeats | The same, and no eviction for one interval after regaining the stores |
| 1057935 | A blob was lost | The injector destroyed all three copies within 1.2 s, which its bound forbids. It had counted a fourth on a removed store, which had fetched it while restarting without the membership | The bound counts only members. A second model reviewed and accepted this; no property changed |

The first guess for the activations was that the check allowed too little time, since each takes a snapshot. The traces
showed the idle 3 s before the first. The stores that miss a probe are told apart from those that are only slow, because
resetting the backoff for a busy store would repeat large reads during an overload.

Seed 1057935 also showed a hole that no seed had reached: a restarted store acknowledged writes before it knew that it had
been removed. It now waits for the membership.

**One content per digest.** The first fix read each digest before writing it, a lookup on every write.

| Option | Result |
|---|---|
| A table of contents and a table of replica sets | Not built. Every write would update a second index, and corruption could make the two disagree |
| Keep one row per replica set, and let a read prefer the intact one | Chosen. Writes pay nothing, and a read hashes only if it finds a second row |

The check and the deletion of a corrupt blob are now one step under the disk's write lock. Before, a read could delete the
intact copy that a concurrent write had just stored. The simulator cannot find that race, because its disk tasks are atomic.

## Later violations

| Seeds | Symptom | Root cause | Fix |
|---|---|---|---|
| 2108035, 2305835, 2320721, 2505114 | Stale zones or a skip, with one faulty machine | Load shedding had begun to follow the gateways' shortest delivery wait, and only the faulty gateway had reported one | It needs reports from two gateways |
| 2601027 | Stale zones after a very late frame | The frame delayed the proposal, and that wait was attributed to the gateways | The prompt delivery of a late estimate starts no shedding |
| 4005482 | A blob lacked a copy on a substitute store | The injector erased all three disks of a reference within 1.3 s, because one had since received the same content under other stores. The content stayed readable, but no store listed the reference | The bound counts only copies under the same reference. A second model reviewed and accepted this; no property changed |
| 1061549, 1093882 | A punctual frame was missing, at a period of 500 ms | Its only copy reached a gateway of another area 25 ms before the cutoff. That gateway requested the area's catalog from the faulty store first, and announced the frame only after decoding it | A gateway announces a frame that waits for its catalog, which postpones the cutoff while no other gateway has that frame |

For the last row, checking again for announced frames just before the commit would only
have moved the race by a few milliseconds. It was not built. That bug appeared twice in 100,000 seeds after 420,000 without
it, so a clean run of this length does not exclude others as rare.

## Runs before 0.4.0

Seeds 0 to 19,999, before areas and standby backups, [found](sites.md#the-simulator) no lost or wrong estimate. One estimate took 1,534 ms, because a stream's first absence met a long election between sites.
Seven planted bugs in placement and quorums were each caught within 200 seeds.
A rare seed can exceed the limit of 750 ms, though not the deadline of 1.5 s. In 0.2.0, [5 of 60,000](switching-storms.md#the-restart-window) of mode `single` took 786 to 916 ms, because a switching storm held a snapshot
until it froze, and a long election followed. Seed 4046253 took 835 ms at commit `00d48c7`, and seed 28282 of mode `single` 768 ms at an earlier one.

A seed takes 140 ms of CPU time on an 8-core VM. Counters of 100,000 seeds from 3,000,000, at commit `c2f9cc8`:

| Situation | Seeds | Occurrences |
|---|---|---|
| An estimate was published and recomputed | 100,000 | 1,434,581 |
| It had a wholly stale feeder | 8,169 | 25,052 |
| It had a partly stale feeder | 2,530 | 7,831 |
| It had conflicting frames | 19,831 | 64,939 |
| A switch applied to a snapshot in flight | 41,334 | 437,909 |
| A switch moved buses between feeders | 72,825 | 688,233 |
| A model was activated | 50,122 | 100,564 |
| A store was removed | 23,306 | 32,963 |
| etcd evaluated a write whose caller timed out | 7,140 | 107,529 |
| A store lost data after another had | 21,233 | 66,164 |
| A write was torn | 4,562 | 6,840 |

For `--consensus`, `--seed 8000000 --seeds 30000` has no violation at commit `d633445`. A seed takes about 20 ms of one core.
