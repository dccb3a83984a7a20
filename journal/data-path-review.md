# An independent review of areas, standby backups, readers and failed streams

An independent test ran [autonomous areas](autonomous-areas.md), [standby backups](twins-or-hedging.md), [gateways under overload](readers-and-the-record.md),
[failed streams](silent-streams.md) and [etcd's tuning](idle-cost.md) on real processes, on four cores of a busy host. The waits are only a guide.
Each row is one run unless it says otherwise. The early runs used the changes before their last rebase.

The preset has two substations up to 4,000 buses, so it never has a region. The network with 20 areas is ten copies of `--scale 0.005`, joined by 110 kV lines,
with sensors from `generate --network` and `--area-size 50`. `gridse init` gives it six area nodes on three hosts. One variant has 18 random 20 kV ties between the copies and three streams for all areas.
The other has no such tie, and three streams per copy.

## Findings

| Finding | Evidence | Outcome |
|---|---|---|
| A learned timeout for absent streams lost a punctual frame | One stream at 600, 600 and 0 ms, absent once, then at 600 ms. Without the change, all six snapshots were hits | Removed in `bd7895f7`, after which the case passes |
| The replayer could send both copies to one machine | With six gateways on three hosts, the third machine stop in a row cost frames, and 1,599 of 2,000 buses. A replacement was the next gateway on any host | Fixed in `7b80b7b2`. Six stops then cost none of 36 snapshots |
| Two failed area nodes of six make most of the network stale | With `area-0` and `area-1` paused for 14 s, 68 of 80 zones were stale in every snapshot. Two gateways reported "no coordinator answers", although both coordinators ran. All recovered with the next snapshot | It exceeds the tolerated failures, and is now a [condition](../docs/promises.md#progress). The misleading reason remains |
| Areas change an estimate by more than the manual said | With closed random ties, one magnitude differed from that of one area by 2.4e-4 pu, or 1.3 σ. One flow was 4.7 times the checker's limit from the reference | The manual's figure is corrected |

The last one first looked like a fault of the new protocol, because a run with one area passed at 7% of the limit. But 20 areas without faults gave the same errors, as did the build before the redesign.
Offline, 0.3.0 has the same difference between one area and several. At that bus the estimate with areas was the closer one to the truth.

Random jitter did not show the lost frame: with `--stream-jitter-ms '*-meters=800' --stream-dropout 0.05`, all 20 snapshots were hits, presumably because the other late streams kept each snapshot open.
It took consecutive replays with `--start-time-ms`. Such replays can mislead too. One that has its estimate exits before it sends a delayed frame, and each starts with the same readings.

## What held

| Mechanism | Test | Result |
|---|---|---|
| Areas | The promise checker, in six runs with 1, 2, 5 and 20 areas at a period of 1 s, one with activations. 145 kills and pauses of all roles in the first 150 ms of a snapshot, some of half the workers or area nodes | No violation except the accuracy above. Each run skipped 3 snapshots and published 45; two runs without faults skipped 3 too |
| Areas | Activations from 20 areas to 2 and back | Healthy, and 4 of 4 hits afterwards. Nothing was replayed on the 2 areas |
| Standby | A worker is killed, or paused for 1.5 s, in the first 60 ms of nearly every snapshot. Switches arrive 0 or 20 ms before the frames. 1 and 20 areas, before and after `ec77a5f5` | 120 of 120 hits, the longest 277 ms |
| Readers | A gateway runs for 8 ms in every 600 ms, under loops of flows and audits. Five subscribers, one slow. 4,000 buses at a period of 1 s | 70 of 70 hits. No subscriber had a gap. Only those of the starved gateway got `superseded`, and each such estimate was readable by its ID |
| Readers | The same with 8 ms in 300 ms at a period of 500 ms, beside another cluster and a build | No skip, but one late estimate, and one with 44 of 68 zones stale. The host is the probable cause; it was not isolated |
| Streams | Meters 900 ms late, without and with 10% dropouts and switching | 40 of 40 hits |
| Streams | A failure declared in five snapshots | Waits of 45 to 89 ms. Declared absences make the stream silent, so its first frame afterwards is lost if it is late (K23) |
| etcd | Each member in turn is killed, or paused for 1.5 s, in the first 40 ms of a snapshot: 30 faults, and at least 19 terms. The API does not name the leader | 50 of 50 hits, the longest 151 ms |
| Upgrade | A directory of 0.3.0 with 20 areas, switching and a dead stream | Eight estimates, their flows and inputs, the changes and the areas have the same bytes. Their audits answer 409, for the older estimator. Then 8 of 8 hits |

Not tested: partitions, disk faults, sites, `reconfigure` with area nodes, more than eight area nodes, and networks above 4,000 buses.

## Replaced tests

| Test | Verdict |
|---|---|
| The simulator's check of punctual frames | Loosened from three absences to one by the first learned timeout. That did not reach the main branch |
| `ConvergesToTimelyCommits...` | Shortened from 100 snapshots to 25, which hid that a lasting overload costs two of every 32: shedding then tries the full load again. Slow workers did so before too. `2a602e04` runs 125 and asserts exactly those |
| `TrafficPerNodeDoesNotGrowWithTheNetwork` | Stricter for workers and for the coordinators' messages. But it lost the expected failure of K24, and allows an area node 8 times the bytes at 4 times the size. It has 4.7 times |
| The simulator's exemption for returning streams | It now also applies if any area node is faulty, even one that does not host the stream. That is wider than needed |
| `BroadcasterTest` | Deleted with the relays. Its successor kills single area nodes. No test replaces that of two failed relays, because nothing replaces two failed parents |
| `HintsStopGrowingWhileAStoreIsDown` | An expected failure became a limit. The new test asserts the exact number of hints |
| `DeliveryTest` and the tests of gateways' overload | They required the deleted feedback. The new ones forbid every skip, and bound a subscriber's lag at five events |
| The site tests; the old consensus disk; two expected failures of viewers | Stricter |

The telemetry tests that moved to virtual time were not compared.
