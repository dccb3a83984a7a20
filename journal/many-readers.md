# 1,000 readers

The goals: 1,000 readers add at most 25 ms to the p99 wait, and `latest` of one feeder takes 10 ms at p99. The first is met
in one of two runs and missed by 1 ms in the other. The second is missed.

## Roofline

The readers of `benchmarks/reads/many_readers.py` receive about 155 MB per snapshot, 135 MB of it for the 50 on the whole
network. Encodings were already shared, so the rest is the copy into the sockets. At an assumed 2.5 GB/s per thread, each
gateway's half takes 31 ms on its main thread, and 5 ms on six. Over a real network the link comes first: 62 ms at 10 Gbit/s.

The first load generator read all sockets on one Python thread, and checked nothing. The current one has a thread per reader
in 16 processes, receives into reused buffers, and computes checksums half a period later. Its own delay was not measured.

## Changes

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

## Result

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

## Not resolved

- **The stalled run.** Without readers it had 9 hits of 30; 15 snapshots were not received, 5 were skipped, and one was mostly
  stale. No node exited, and only one snapshot had an unanswered frame, which suggests a stall of the VM or its disk more than
  of the sockets. The logs were lost with the VM. The HTTP tests pass under ThreadSanitizer with I/O threads.
- **`latest`** takes 3 to 4 ms at p50. It needs a write transaction, because etcd 3.4 before 3.4.42 can return a stale
  linearizable read after a pause. The suspects for its p99 are that fsync, on the disk that three stores are writing a
  snapshot to, and the main thread's queue while frames arrive. They have not been separated.
