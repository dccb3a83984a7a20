# The stall of ten seconds

One run of the [readers' benchmark](many-readers.md) had 9 hits of 30 at a period of 500 ms. 15 snapshots were not received,
5 were skipped, one was mostly stale, and exactly one had an unanswered frame. The logs were lost with the VM, so these
counts are all the evidence.

My first suspect was SQLite's busy timeout, the only constant of 10 s on the write path. To test it and the other
candidates, I stopped groups of processes with SIGSTOP 2 ms after the tenth snapshot's time, with 8,000 buses and the same
period and deadline. One run each:

| Stopped | For | Not received | Skipped | Snapshots with an unanswered frame |
|---|---|---|---|---|
| *The observed run* | | 15 | 5 | 1 |
| The stores, as a busy timeout would | 10 s | 0 | 19 | 0 |
| The stores and etcd, as a stalled disk would | 10 s | 2 | 17 | 0 |
| The same | 17 s | 16 | 5 | 0 |
| All nodes | 10 s | 2 | 18 | 20 |
| The replayer | 10 s | 16 | 4 | 0 |
| **All nodes and the replayer** | 10 s | 16 | 4 | 1 |

A stall of 10 s inside the cluster is excluded: the replayer waits 9.5 s for an outcome, so it would have reported skips.
Only a pause of the whole machine reproduces all three counts to within one. The replayer then finds 15 snapshots too
late to send, and the frames of the one snapshot in flight time out. A disk that stalled for 17 s fits two of the counts.
No experiment produced the stale estimate, which depends on where in a period the pause ends.

So the likely cause is that the host paused the VM, and nothing in the cluster was changed. What made the run
undiagnosable is fixed: the replayer's summary now has `reason_counts`, which tells these two causes apart.
