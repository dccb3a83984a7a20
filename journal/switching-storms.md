# Switching storms

## Problem

Release 0.1.0 planned, stored and appended each topology change alone, and each new version restarted the snapshot in flight.
A fault produces hundreds of late breaker reports, so the picture went dark exactly when operators needed it.
`benchmarks/switching_storm.py` reproduces that at 40,000 buses. Three runs each, alternating with the new build:

| Load for 10 s, release 0.1.0 | Versions logged | Skipped of 8 snapshots | With stale zones | Permanent bytes per version |
|---|---|---|---|---|
| 1,000 a second over HTTP | 526 to 724 | 4 to 5 | 2 to 3 | 244,000 to 266,000 |
| The same over MQTT | 499 to 681 | 2 to 4 | 3 to 5 | 265,000 to 279,000 |
| One contact, 50 a second, 1.5 s late | 500 | 1 to 3 | 0 to 2 | 377, since its two layouts repeat |

The new figures are in docs/performance.md. The old build ran on clean readings, because it has no field conditions. All runs in this
entry shared 32 cores and one disk with builds, at a load average of 25 to 80, so small differences mean nothing.
In the quietest runs (load 25 to 33, clean readings, one each) the reply's p99 was 64 ms over HTTP and 47 ms over MQTT, and the longest wait 572 and 402 ms.

## Design (e63149b)

A change's validity does not depend on the switch states, so appending needs no plan. That separates the two jobs.

- **TopologyWriter** validates all pending changes and appends up to 120 in one transaction, which is etcd's limit of 128 operations.
- **A snapshot freezes** 380 ms after its time. That is only a rule for choosing `effective_snapshot_id`; safety still rests on the compare-and-swap.
- **LayoutPublisher** plans only the version that a snapshot uses, and lists its layout under a separate etcd key.
- **Plans expire.** A store deletes by snapshot ID, and nobody knows a plan's last use in advance. So a plan gets a future ID, no later
  snapshot may use it, and it is stored again while in use. At worst that is 9.5 MB per 600 snapshots, which themselves take 1,400 MB.
- **Request IDs** are indexed in each coordinator's memory from the log.

Options that were reasoned about and not built:

| Option | Why not |
|---|---|
| Plan the last version of each group, and keep the layout in the log | Nearly every feeder changes several times per period, so stores, gateways and workers would process many times the plans that are used |
| Derive layouts without etcd | A group's plan contains blob references, which depend on the stores and the expiry. Twins could disagree on plan digests |
| Reference counts for plans | Stores free whole segments, and would need agreement on the counts |
| One etcd key per request ID, for ten minutes | 600,000 keys at this rate, in every backup, and half as many changes per transaction. The index costs a restarted coordinator one read of the window: its first append came after 2.3 s with 60,000 versions, against 0.2 to 0.4 s with 600 |
| A separate event type for late reports | Existing clients take every `data` line for an outcome. So the next outcome has `too_late_for`, from the commit record, and replays identically |

The price is `GET /v1/topology/{version}` for a version without stored plans. The gateway plans it, in 0.12 to 0.28 s at 40,000 buses, and refuses above 850,000.

## What each part gains

One part removed at a time, clean readings. Two runs without it, then one with it.

| Part | Load | Without | With |
|---|---|---|---|
| Groups | HTTP | 83% and 92% of the requests fail | None fails; p99 80 ms |
| Freeze | Chatter | 4 of 8 skipped, twice | None skipped; longest wait 635 ms |
| Planning on several threads | HTTP, 1.5 to 2 s late | Median wait 932 and 853 ms | 725 ms |
| A commit ignores versions that start after it | HTTP | Longest wait 556 and 747 ms | 463 ms |

The last gain is within the noise here. It stays because nothing else bounds how often a commit loses to continuous appends.

## What went wrong

- **The planner undid each plan.** It returned to its oldest version after every task, and so traced the feeders five to seven times per snapshot.
  A tripped substation retraces most of the network, and that led the coordinator's profile. It now sets states forward and backward, which is cheap, and traces once.
- **A fixed debounce of 95 ms** (e63149b, replaced in 92c6453) started a layout in any pause between appends, and at the freeze cutoff while an append
  was still in flight. The final layout then waited up to 400 ms behind the useless one. The wait now grows with the number of superseded versions.
- **Byte limits did not cure etcd's memory.** With reads and archives limited to 1 MiB, 530 changes of 469 kB were archived, but the three members still
  took 12.3 and 12.6 GB together. The likely cause is that etcd keeps thousands of recent Raft entries, and each change is in several: as record and head, from both
  coordinators, and from hedged calls. Updates above 4 kB now go to the stores. The same run takes 0.16 GB, and 27 s instead of 77 to 110.
- **Archives were read one leaf at a time,** each from the root. With the simulator's archives of two records, 150 versions took longer than
  a request's timeout (seeds 828 and 2913 at that time). A read now takes one round trip per level.
- **Lost MQTT reports that were not lost.** About one in 10,000 never reached the log. The benchmark had opened ties that were already open.

## The freeze and the simulator's 750 ms

One of 12,000 seeds (11956 at 625b6f6) delivered a complete estimate after 856 ms. A storm held the snapshot until its freeze, and an etcd election of 446 ms followed.
To stay within 750 ms the freeze would have to be near 100 ms, and more estimates would lack a switch report that arrived in good time for the deadline.
The freeze stays, and the simulator counts the 750 ms from the append of the snapshot's version if that is later than the snapshot's time, never beyond the deadline.
At first any append counted, so a slow one extended its own limit up to the deadline. It now counts only up to the freeze cutoff, which gives at most 1,130 ms at the default period.
It no longer excuses a miss after a switch in flight with late frames.

## Not done

- Storms are measured only at 40,000 buses. A snapshot waits for all changed plans, and they are not compressed.
- A gateway with switch telemetry, and the console, still read the log from its start or from the model's activation.

## The restart window

The weaker limit of the section before last was a mistake, and `71e591d` restores the 750 ms. A freeze at 380 ms and an election of 460 ms cannot
both fit into that.

| Option | Verdict |
|---|---|
| Always freeze near 100 ms | Not built: a single report that arrives at 200 ms, while the snapshot waits for its meters anyway, would be too late |
| Freeze earlier the more versions a snapshot has | Not built: it cuts a fault's burst of reports in two |
| Defer appends while the snapshot is in flight | Not built: replies would take over 250 ms |
| Freeze 47 ms after the first restart (`ffcceef`) | Built, and removed in `c261a9a`. A lone report or burst still counts until 380 ms, and a lasting storm freezes the snapshot at 47 ms |
| **Keep the freeze at 380 ms** | Chosen |

With the window, the five of 60,000 seeds that had taken 786 to 916 ms passed, and so did this limit in 100,000 others. But a second report that came over 47 ms
after the first was too late, although the deadline had room for it, and the simulator's check of the topology log had to be weakened for that. An estimate with the
right topology matters more than one within 750 ms. So both checks stay strict, and a seed in which a long election follows a storm's freeze violates the limit.
