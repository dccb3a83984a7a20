# 1,000 readers

The goals: 1,000 readers add at most 25 ms to the p99 wait, and `latest` of one feeder takes 10 ms at p99. The first is met
in two of the three final runs; the third, on a shared machine, had an unexplained delay of over 100 ms. The second is missed.
[docs/performance.md](../docs/performance.md#reads) has the final figures.

## Roofline

The readers of `benchmarks/reads/many_readers.py` receive about 155 MB per snapshot, 135 MB of it for the 50 on the whole
network. Encodings were already shared, so the rest is the copy into the sockets. At an assumed 2.5 GB/s per thread, each
gateway's half takes 31 ms on its main thread, and 5 ms on six. Over a real network the link comes first: 62 ms at 10 Gbit/s.

The first load generator read all sockets on one Python thread, and checked nothing. The current one has a thread per reader
in 16 processes, receives into reused buffers, and computes checksums half a period later. Its own delay was not measured.

## First changes

1. **I/O threads.** HTTP sockets are read, written and encrypted on up to six threads. Queues, parsers and limits stay on the
   main thread, so there is no lock. A gateway with one core has no I/O thread. Passing only large plain writes to a pool
   would have been less code, but would leave TLS, the default between machines, on the main thread.
2. **One read per cursor and query.** After change 1 a profile of the main thread was led by thread wake-ups, two per event.
   Each subscriber also had its own timer and copies of the commit record. Subscribers now share one pending read, and an
   event is one write.
3. **Encoding.** Reads get half of the cores instead of two threads. The whole network is encoded before single feeders; its
   shards arrive last, so it had been queued last.
4. **Stores** answer reads of one snapshot before those of histories.
5. The cache of encoded bodies has 32 MB instead of 64.

Commit f0804b7 against the same commit with these changes and those of [history.md](history.md) reverted, alternately on an
idle VM with 32 cores. Each figure covers 30 snapshots, so the replayer's p99 is its maximum. The changes were not timed
separately.

| | Before | After |
|---|---|---|
| Replayer alone, p50, ms | 95, 104, 92 | 101, 103, stalled |
| Increase of its p50 with the readers, ms | 42, 44, 42 | 21, 2 |
| Increase of its p99, ms | 61, 52, 41 | 26, 2 |
| Whole network in binary, p99, ms | 164, 165, 151 | 143, 127 |
| Whole network in JSON, p99, ms | 218, 195, 179 | 159, 148 |
| One feeder, p99, ms | 136, 145, 133 | 139, 124 |
| `latest`, p99, ms | 34, 39, 34 | 32, 26 |
| Short history, p50, ms | 17, 22, 18 | 30, 23 |
| Gateways' CPU per snapshot without readers, ms | 179, 198, 177 | 232, 227 |
| The same with readers | 400, 431, 385 | 511, 447 |
| Cluster's memory with readers, MB | 1,315, 1,321, 1,317 | 1,250, 1,222 |

The gateways need a quarter more CPU time even without readers, presumably because each frame now crosses threads. Short
histories of different buses are slower, since they no longer share cached manifests.

The stalled run is analysed in [ten-second-stall.md](ten-second-stall.md).

## `latest`

`latest` must be as new as anything that any gateway has returned. It reads the head in an etcd write transaction, because
etcd 3.4 before 3.4.42 can return a stale linearizable read after a pause. That takes 3.4 ms at p50 and 6 ms at p99 even on
idle members, which is this design's roofline. At a period of 500 ms, a p99 of 10 ms also requires that longer delays cover
less than 5 ms of each period.

Each pair is three alternating runs of 24 snapshots, about 1,150 requests, on an otherwise idle VM. Other work landed between
the pairs.

| Change | p50 before and after, ms | p99 before, ms | p99 after, ms | Increase of the replayer's p99 before; after, ms |
|---|---|---|---|---|
| The load generator times `latest` in a process without subscribers (`6e1783a`) | 3.9, 5.0 | 21.0, 21.7 | 14.2, 23.1, 21.6 | 6, 15; 8, 43, 22 |
| Coordinators confirm the head (`54b9ef0`) | 4.0, 1.0 | 15.3, 18.7, 17.1 | 12.5, 14.5, 15.5 | 11, 18, 7; 15, 22, 8 |
| Bursts are spread over iterations (`51ff9d4`), with the coordinators' confirmation | 0.9, 0.9 | 10.7, 13.9, 15.1 | 10.8, 11.3, 12.0 | 25, 24, 23; 12, 18, 15 |

The third runs of the first pair were profiled, and one of them printed no times. That change shows no gain.

**Coordinators confirm the head: removed in `0689bff`.** Only coordinators append, and each append compares the head. So if
both report that they have based no append on the gateway's newest record, that record was the head when the gateway asked.
This needs one round trip and no clock, with the barrier as the fallback. It passed 600 simulator seeds.

It is wrong if a coordinator's machine is suspended, replaced and then resumed: the old process confirms a head that the new
one has appended to. Naming the permitted runs in each record does not help, because a new run must be able to append
although both old ones are silent. Only a quorum that every append intersects excludes that. The promise outranks 3 ms.

**Wrong guess: the fsync causes the p99.** Without etcd the median fell by 3 ms, and so did the p99. All but one of the requests
over 7 ms arrived in two windows: the 35 ms in which a gateway receives 218 frames, and the 30 ms around the commit. The main
thread was 75% busy then. A request needs about four iterations of the event loop, and each could serve up to 64 frames or 455
events. An iteration now starts at most 12 frames, 8 prefetches and 32 events. Both windows remained, with 29 to 44 slow
requests per run instead of 46 to 92.

**Three barriers at once** (`0bab91d`), so that a request does not wait for another's barrier, was timed alternately with
its revert on the idle VM:

| | `latest` p50, ms | `latest` p99, ms | Increase of the replayer's p99, ms |
|---|---|---|---|
| One barrier | 4.1, 4.2, 4.2 | 9.7, 12.5, 9.9 | 15, 24, 10 |
| **Three** | 3.7, 3.6, 3.7 | 9.5, 8.6, 9.1 | 9, 21, 18 |
| Three, earlier, at load averages of 65, 20 and 10 | 5.3, 3.7, 4.1 | 23.9, 12.3, 129 | 20, 15, 135 |

The cause of that last run's delay is unknown.

## Not tried

- A quorum read without an fsync: etcd 3.4.42's linearizable read, or an intent that coordinators register in the memory of
  two consensus nodes while the manifest is written. By the figures above either would still leave about 11 ms.
- A thread of its own for `latest`, with its own connection to etcd. The gateway would no longer be one state machine that
  the simulator can drive.
