# The data path

## Profile

The preset under field conditions at a period of 2 s, with a switch in every snapshot and 16 frames per request, on four cores of a busy machine
that the replayer shared. One run each at `0b02672d`, of 19 and 14 snapshots. Both saturated the cores: 80,000 buses had 18 of 20 hits.

| CPU ms per snapshot and 40,000 buses | 40,000, `gridse up` | 80,000, TLS |
|---|---|---|
| Gateways: the alarms' examinations, with their allocations | about 2,100 | about 1,850 |
| Gateways: frames, slices and responses | about 150 | about 100 |
| Workers: the estimator, which takes 350 offline | 727 | 832 |
| Workers: the allocator and page faults | 105 | 96 |
| Workers: copies, protobuf, hashing and sockets | 92 | 77 |
| Stores | 169 | 70 |
| Coordinators | 129 | 45 |
| etcd and its supervisors | 316 | 160 |
| Replayer | 184 | 150 |
| Shard copies, MB; 1.1 without repeated passes | 1.6 | 1.5 |

So the order is: the examinations ([alarms.md](alarms.md)), the [repeated passes](twins-or-hedging.md), the allocator, the replayer, and only then the codecs.
Decoding a frame, its digest and its slices take about 14 ms per gateway, and coding a shard 7 ms at each end.

## The allocator

jemalloc gives each thread an arena, up to four per core. A pass allocates on one thread and is freed on another, so each arena's free pages were purged and faulted in again.
Blocks over 8 MB were purged at once. 40,000 buses on four cores, with `MALLOC_CONF`:

| Setting | Nodes' page faults per snapshot | Nodes' Pss, MB |
|---|---|---|
| Default | 20,778; 18,152; 20,696 | 1,019; 1,009; 1,005 |
| **`narenas:1,oversize_threshold:0`** | 11,002; 11,648; 11,775 | 870; 860; 883 |
| Two arenas, and a decay of 20 s | 9,932 | 901 |
| At an earlier commit, whose default had 32,476 and 1,205: two arenas, a decay of 60 s and a larger thread cache | 8,250 | 1,436 |
| The same with huge pages instead of that cache | 1,287 | 1,524 |

Nodes and the replayer now have one arena per four cores. The gain in CPU time should be about 25 ms, but identical runs differed by up to 500, so none is shown.
Lock contention on many cores is not measured. Huge pages remove nearly all faults, for a quarter more memory than the default.

## The replayer

It looked up each sensor three times in a hash table, found its node through two more, and copied all updates to sort them by stream. With one table of the sensors' streams and nodes, and
frames encoded in place, it takes 125 and 121 ms per snapshot against 154 to 167 in the neighboring runs, and 197 against 262 and 266 at 80,000 buses. Later runs on a slower host had 134 to 176. Half of the rest is the generator's noise and power flow.

## Where it stands

Per 40,000 buses of 80,000, with TLS, after the standby and before the allocator's change. The goals are for 400,000 buses, where the fixed costs are a fifth of these.

| | Before | Now | Goal | Roofline |
|---|---|---|---|---|
| CPU ms, all nodes | 3,327 | 1,220 | 260 | 142 |
| Of that: the estimator on workers; on gateways, for alarms | 832; 919 | 478; 140 | | 120; 0 |
| Memory, MB | 1,243 | 803 | 200 | |

Most of the gateways' gain is that of the [alarms](alarms.md).

## A second profile

80,000 buses with TLS on four busy cores, at `b3ba7bb4`, with call stacks. The figures are CPU ms per snapshot and 40,000 buses.

| Thread | ms | Largest parts |
|---|---|---|
| Workers' tasks | 320 | The estimator 295 |
| Gateways' tasks | 125 | The alarms' examinations 30, aggregates 24, decoding frames 17, slices 13, decoding shards 10, responses 8 |
| Gateways' main threads | 79 | System calls 19. No function of the project has 4 |
| Workers' main threads | 55 | Sending with TLS 17, freeing the passes 8 |

| Change | Own effect, in two simultaneous clusters of 40,000 buses on the same cores |
|---|---|
| An interval's aggregates are a vector in the order of the estimates, and the hash table is read only where that order changes | The samples from 12.5 to 2.4 ms; gateways from 216 to 206 |
| **Failed again:** huge pages for the nodes | 1,203 to 1,157 ms, but etcd, which the setting does not reach, fell by the same 4%. Memory rose from 889 to 1,079 MB |

A worker's heap had 143 MB for its third of that network: 33 in elimination orders, 26 in compiled feeders, 24 in plans and 32 in scratch stacks. The passes add about 60 MB, which the allocator keeps for the next snapshot.
A gateway's largest parts were the plans (34 MB), the sensor catalogs (28) and the routes (17). No single change would take a tenth off the whole.

## Not done

| Idea | Why |
|---|---|
| Decode each frame on one gateway only | Saves 14 ms, and costs a hedge delay whenever that gateway fails |
| Let workers write the response columns | Saves about 12 ms per gateway, which decodes the shards for the alarms anyway |
| 0.5 MB per stored copy, instead of 0.78 | By the [figures per guard bit](compression.md#results), steps of sigma/64 for voltages and sigma/16 for the rest reach only 0.65, and change every published value. The rest needs prediction from the previous snapshot, so that no blob could be read or expired alone |
| An arena per group | Nearly all of a worker's allocations and copies are the estimator's |
| Poll the membership and the hints every 5 s instead of every 500 ms | Saves 14 etcd requests, about 45 ms per snapshot. But those polls are how a coordinator learns of either, so a drain and the return of a lost copy would start later |
| Merge those polls in the etcd client | Their timers drift apart, so it would have to delay reads, readers' among them |
| Start a group's pass before the input cutoff, against [stale zones under jitter](speculative-attempts.md#what-it-does-not-cover) | A frame that then arrives waits for that pass and repeats it. At 800 ms, nearly every group still awaits one. The stale zones were a matter of saturated cores: [an idle machine](figures-of-0.4.md) has none |
