# How the tree coordinates

The goals were a median of 300 ms for a million buses on 90 one-core machines, and hits at 4 million. This file covers the coordination; the arithmetic and the bytes of the factors changed at the same time.

## The profile

Traces of `9549eddd` on 90 one-core machines 2 ms apart, with 25 areas and declared failures. Their network costs about 25 ms of CPU time per MB and 0.1 ms per message.

| Observation | Consequence |
|---|---|
| One host ran two sibling regions. Both reduced from 505 to 545 and 557 ms, where one takes about 20, and it then sent 11 corrections in a row | [Regions have their own hosts](bugs/sibling-regions-share-hosts.md) |
| An area's reduction took 4 to 15 ms, a half's 15, and the root's 11. Each edge took 7 to 22 ms | One level fewer |
| Offers already precede their factors without a request, also with declared or silent streams | Nothing to gain |
| At 380 ms the areas sent 140 factor requests, although no stream had failed undeclared. Speculation asked for every pass that was still running | It asks only for the groups that lack a stream |
| An idle area node takes 32 ms per period, nearly all in the kernel and TLS, for about 250 heartbeats and replies | See the wrong guesses |

## The shape

`border_benchmark` with other shapes: the slowest node of each level, the shortest of four runs, on a loaded machine and before the factors became smaller. Bytes are what those nodes receive and send.

| Areas per range, from the root down | Levels | Arithmetic, ms | MB |
|---|---|---|---|
| 25, 12, 6, 1: before | 4 | 50 | 3.0 |
| **25, 6, 1** | 3 | 48 | 3.1 |
| 25, 3, 1 | 3 | 80 | 3.5 |
| 25, 1 | 2 | 103 | 4.6 |
| 100, 50, 25, 12, 6, 1: before | 6 | 238 | 9.6 |
| 100, 50, 25, 12, 3, 1 | 6 | 201 | 9.1 |
| 100, 25, 6, 1 | 4 | 242 | 9.0 |
| **100, 50, 12, 3, 1** | 5 | 193 | 8.5 |
| 100, 50, 6, 1 | 4 | 291 | 8.8 |

So a range of 9 to 64 areas has four children, and a larger one two. The shape hardly changes the arithmetic; the gain is a level of messages, and that the children of a wide node arrive at different times.

## Speculation

| Change | Its own effect, in virtual time |
|---|---|
| A speculative request is answered with a predicted certificate. It holds if the offer is then made without a further frame or conflict | After the cutoff only the offers travel, and etcd writes. Before, every correction was sent again, the certificates went up, and the root wrote its manifest, so [a stall of the disks](bugs/skip-after-a-cutoff.md) skipped the snapshot |
| An outdated speculative attempt is replaced, at the root at most every 150 ms | One frame that came at 600 ms had made all speculation useless. The commit now follows the cutoff by under 50 ms in that test |
| The earliest start is 150 ms per level before the input cutoff, if that precedes the freeze cutoff, and moves with the cutoff. A stream is overdue at 5/4 of its peak delay instead of 3/2 | 200 ms instead of 380 at 100 areas. Not measured by itself |

[Late meters](bugs/late-meters-make-substations-stale.md), [the early cutoffs](bugs/early-cutoffs-interrupt-the-ingest.md) and [the timeouts of requests](bugs/requests-overdue-at-any-depth.md) have their own notes.

## Results

Processes with TLS on five shared cores: 50,000 buses in about 25 areas, nine area nodes, and 1% of the frames absent without notice. Three alternating runs of 16 snapshots, before and after the shape, the hosts and the speculation.

| | Before | After |
|---|---|---|
| Median wait at the reader, ms | 1,030; 1,031; 1,022 | 1,012; 1,012; 1,018 |
| Longest wait, ms | 1,174; a miss; 1,050 | 1,039; 1,034; 1,045 |
| Area nodes' CPU ms per snapshot | 519; 481; 487 | 461; 437; 448 |

In one traced run of the final code, the first coordinator committed 37 ms after the input cutoff, as a median.

## Wrong guesses, and what was not built

| Guess or option | Verdict |
|---|---|
| The main threads' cost per area grows with the network, from 46 to 174 ms | Probably mostly the layout: those runs had 0.3 and 1 area nodes per area, each with the fixed cost of its heartbeats, and the second had slower machines. The search for silent streams did grow. An area now selects its own part of the previous manifest once |
| Decode and hash factors in tasks | Not built. Inline decoding overlaps with the wait for the other children, and a one-core machine has no other core for a task |
| Serialize a broadcast once | Not built. The broadcasts are small, and a large factor has one recipient |
| Run a region on the hosts of its last child | Not built. It saves one of its edges, but a pair's failure would then need one substitution per level |
| The first early passes followed the adjusted input cutoff | With the earliest cutoffs they would have started at 175 ms, in the middle of the ingest, and each later slice would have repeated a pass. They follow the configured one |
| One delayed snapshot per undeclared failure instead of three | [Impossible without a loss](silent-streams.md#shorter-waits-for-a-failed-stream), and unchanged |

## What stands in the way

In the second run the root had its last offer at 405 to 421 ms of one snapshot, and half of the workers had their corrections at 478. The rest is the slowest gateway (363 ms), the slowest pass (436),
the downward passes with their writes (until 572), and three writes in sequence: the areas' manifests, the root's, and etcd's, which take about 30 ms together.
Overlapping the first two would need another wave of messages through the tree.

At 4 million buses on 450 one-core machines, 20 of 24 snapshots were hits from a cold start, all but the first four. That run had the other changes of the day, but not the last rule against late offers. In one snapshot:

| Time, ms | What |
|---|---|
| 343 | The root has all offers |
| 410 to 570 | The two halves reduce, for 67 to 124 ms. The slower one ran on the first pair, which also relays heartbeats. The regions have since moved to the last pairs; that is not measured |
| 575 to 635 | The root solves |
| 732 | Half of the corrections have left the areas |
| 805 | Half of the certificates are sent |
| 1,021 | The last area's certificate. One slow worker held two areas, and their hedges came only at 930 |

So the top reductions' arithmetic remains, on cores that a gateway shares, and the delay of a correction's hedge, which can grow to 150 ms.
