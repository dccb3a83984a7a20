# Gateway memory and the first snapshot

All figures are from the 40,000-bus demo on 32 cores that other work held at a load average of 40 to 100.

## Memory

After a benchmark of reads the gateways had 400 to 480 MB resident and kept it. The first suspects were the caches, which
count a blob's stored size although they hold it decoded. Swapping only the allocator, with the same binary, showed that
most of it was free memory: a gateway has 16 compute threads here, glibc gives each an arena, and each arena keeps the
multi-megabyte buffers that its thread once used.

Each run is 65 s of the demo, the uncached reads on the first gateway, 1,000 subscribers for 15 s, and 25 s without them.
The clusters of a round ran at the same time. "All nodes" is the 14 gridse processes, without etcd.

| Round | Allocator | First gateway, MB: before, after the reads, at the end | All nodes at the end, MB | CPU, s |
|---|---|---|---|---|
| 1 | glibc | 205, 394, 365 | 1,760 | 129 |
| 1 | glibc, `MALLOC_ARENA_MAX=2` | 106, 203, 193 | 1,267 | 132 |
| 1 | jemalloc | 122, 252, 127 | 1,033 | 127 |
| 2 | glibc | 207, 421, 408 | 1,977 | 103 |
| 2 | mimalloc | 124, 250, 157 | 1,159 | 113 |
| 2 | jemalloc | 129, 355, 147 | 1,082 | 106 |
| 3 | glibc | 221, 446, 470 | 1,907 | 126 |
| 3 | jemalloc | 134, 301, 140 | 1,067 | 121 |

jemalloc is linked. It ends lowest, and its CPU time is within 5% of glibc's in either direction. Two arenas have the
lowest peak but never return it. mimalloc would have added no dependency, but cost 10% more CPU time in its one run.
jemalloc used 2 s more CPU time in the first 10 s of rounds 2 and 3, and a burst of reads still peaks at 250 to 355 MB.

## The first snapshot

The first snapshot after `/readyz` took 1,056 ms where the next nine took 620 to 783. Two causes were in the gateway.

**Plans.** The write path loaded the zone plans before reporting ready, but the read path has its own cache, which the
first reader filled. The gateway now loads it before it is ready. Time from the commit to the reader holding the estimate,
in ms, over six alternating starts of each version (three with glibc, three with mimalloc):

| | First snapshot | Next three |
|---|---|---|
| Before | 76, 82, 102, 110, 144, 224 | 24 to 79 |
| After | 29, 47, 48, 49, 54, 62 | 27 to 76 |

**The descriptor table.** Sources open their connections with the first snapshot. Opening 300 connections to a new
gateway, one at a time, stalled its main thread three times for 19 to 38 ms, near descriptors 64, 128 and 256, in each of
three runs. A loop of `dup` in a process with two threads shows the same stalls at powers of two, where Linux enlarges the
table. Nodes and the replayer now enlarge it before they start a thread, and the slowest connection took 7 ms in each of
three runs. A first experiment that timed a burst of 218 connections as a whole was inconclusive: 78 to 95 ms before, and
53 to 95 after.

**TLS handshakes.** On separate machines the first snapshot of every replay took 1.0 to 1.6 s, even on a warm cluster.
The replayer opened 64 connections per gateway when the first frames were due, and now opens them before. In four
alternating replays of each version against one TLS cluster, at a load average of about 130, the first snapshot was a hit in 0
of 4 before and 4 of 4 after (770 to 1,319 ms, against 736 to 1,242 for the next two). Real sources pay the same cost
whenever they all connect at once.

**Not resolved.** Before the second fix, the first commit was later than the second in 10 of 12 starts, by a median of
about 100 ms, with a spread between snapshots of the same size. Workers and coordinators touch their memory for the first
time then, and `/readyz` waits for only one worker per feeder. Neither has been isolated.
