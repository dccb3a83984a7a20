# A coordinator for 4 million buses on one core

## The problem

Each coordinator parsed the network file and kept the parsed network, two hash indices, the sensor catalog and every plan.
A switch compared every element with its previous state and wrote the layout of all feeders. The targets are 3 GB, a first
estimate within 60 s, and a switch in every snapshot.

CPU times of one run each, on a shared 32-core machine with a load average of 15 to 60. A switch is validated, planned,
encoded and hashed; medians of the generator's first 100 operations.

| Buses | Version | Load and plan | Peak memory | Switch | Stored per switch |
|---|---|---|---|---|---|
| 40,000 | before | 0.39 s | 105 MiB | 3.2 ms | 68 kB |
| | after | 0.12 s | 36 MiB | 1.2 ms | 210 kB |
| 400,000 | before | 4.1 s | 966 MiB | 16 ms | 255 kB |
| | after | 1.3 s | 220 MiB | 4.7 ms | 733 kB |
| 4,000,000 | before | 51 s | 9,647 MiB | 295 ms | 2,093 kB |
| | after | 13 s | 2,074 MiB | 7.6 ms | 729 kB |

The stored bytes rose at the smaller sizes because areas arrived at the same time: an area's layout lists its node IDs, and
with several areas one plan covers a whole substation.

## Decision 1: compile once

The file has 1.27 GB at that size. A streaming parser would have reduced the memory but not the time of validation and zone
drawing. Loading parts of the model on demand would have put a store read into each switch. Neither was built.

`gridse init` now does all that needs the parsed network, at 83 s of CPU time and 9.7 GB (7.0 s at a tenth of the size).
Coordinators load a graph with dense indices and the finished base layout. At first they still built the first plans, in 6.7 s,
and streamed them to the stores.

With three stores and two coordinators as processes, each pinned to one shared core, with TLS and disks in memory, the first
topology version existed after 47 s. A coordinator used 25 s of CPU time and 2.3 GB, and a store 29 s. A killed coordinator
had its planner back after 7 s; it does not need the planner to publish. Workers and gateways were not part of that run.

A restart used to replay every version of the model, which is 43,200 per day. Every 256th version now stores the states that
differ from the file. That is the one blob whose size can grow with the network.

## Decision 2: a local search for islands

Energization was a union-find over all 20,000 sections in each switch. The search now starts at the changed sections and
stops once its whole frontier is in one group and has one old island label; the rest of that island cannot have changed its
connectivity. A spanning tree was rejected on paper, because a switch at a substation invalidates its whole subtree.

My first version forgot that the unvisited rest does change when the island gains its first source or loses its last. The
property test, which compares with planning from scratch on 400 random networks, failed at once. After the fix, the plans
after 24,000 steps of random switching had the same hash as those of the previous algorithm.

A tap change also rebuilt every feeder of its busbar. Neighbors are now rebuilt only if a shared bus changed. On the preset a
switch rebuilds one to three feeders, in a median of 0.15 ms (before: 0.5 ms) and at most 0.75 ms (4 ms).

## A whole cluster's first start

Real processes at 4 million buses, with TLS and disks in memory, pinned to six cores of the same loaded machine. One run
each. No frames were sent, so the end is a healthy `gridse status`, not an estimate.

| Stores, gateways, workers | Plan cache | First version | Healthy | Peak memory: gateway | Worker | Store |
|---|---|---|---|---|---|---|
| 3, 4, 3 | 256 MiB | 30 s | 60 s | 1.6 GB | not recorded | not recorded |
| 3, 4, 3 | 1 GiB | 30 s | 58 s | 1.5 GB | 2.6 GB | 0.7 GB |
| 3, 2, 5 | 256 MiB | 29 s | not after 100 s | 2.8 GB | 1.5 GB | 0.6 GB |
| 3, 2, 5 | 1 GiB | 34 s | not after 104 s | 2.7 GB | 1.5 GB | 0.4 GB |
| 7, 25, 13 | 256 MiB | 40 s | not after 111 s | 0.33 GB | 0.6 GB | 1.0 GB |

Coordinators peaked at 2.3 GB. Two gateways each hold all 100 areas, and were still loading plans at the end. I guessed
that their 816 MB of plans evicted each other from the cache, but a larger cache changed nothing, so it keeps its size. The
cause is unknown; the next suspect is the timeout of 3 s on the single read of all plans.

In the last run 48 nodes shared four cores. The consensus nodes then restarted their etcd members every few seconds as not
serving, and had no quorum at the end.

A viewer could still make a gateway parse the whole file, by downloading the network, and an open console repeats that
request. It is now refused above 256 MiB.

## Decision 3: no upload

On separate machines, a one-core coordinator needed 176 s for the first version, and a four-core one 55 s. Each sent
1.03 GB of model and 0.82 GB of plans to three stores: 5.5 GB, at about 35 MB/s on one core.

| Option | Sent by one coordinator | Result |
|---|---|---|
| Stop when the other has committed | 5.5 GB | Not built. It does nothing when both have one core |
| Compress the plans, and let each coordinator send half | 1.8 GB | Not built. About 50 s by that rate, and it depends on both being up |
| The same, with stores forwarding the copies | 0.6 GB | Not built. A second write path, used once per cluster |
| **`init` plans version 1 and puts each store's blobs into its machine's directory** | Nothing | Chosen |

The operator copies those directories anyway. With 358 stores each gets about 10 MB. A store imports the files that its
disk lacks at every start, so an interrupted import needs no marker. A coordinator only appends the record, and then loads its
planner from the stores as after any restart. That deleted the streaming upload, and with one file per blob the limit of
2.1 GB is gone. The cost is that the coordinator no longer sees the first version's blobs become durable: if no store has
its files, the cluster has a version but never becomes ready.

The planner's integer columns are now stored as differences. Model and compressed plans together take 1,209 MiB, where
the model alone took 980 MiB. The first cluster of 902 nodes, with one-core coordinators, had placed its groups after 9 s
and was ready after 41 s. The other 30 s were the planner's load. A gateway used to report readiness before that, when a
switch would have come too late for its snapshot.

I expected threads to make `init` several times faster, and they did not: 70 s instead of 85 s, each one run on a loaded
machine. Most of the rest is sequential: the JSON parse, two hash indices, the base layout and the plans. On a virtual
machine 58 s of its CPU time were in the kernel. Transparent huge pages made it slower (8.1 against 5.6 s at a tenth of the size).

## Left

- `init` needs 2.4 GB per million buses, and a coordinator 0.45 GB. Both would have to work per area for 40 million.
- A gateway compiles an activated model, so activation needs the memory of `gridse init` there, and a file under 1 GiB.
