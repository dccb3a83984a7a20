# The simulator's workload and limits were changed after seeds failed

Found by a review of the tests, K67 and K53. Each change was examined for whether the old test was right.

| Change | Verdict | Now |
|---|---|---|
| Invalid frames ended with the faults (4f3f3c0) | The old limit was wrong: a refused frame is documented to be awaited. But the workload was right | Invalid frames continue. Only a snapshot in which one was really refused has the deadline as its limit, and it must still be a hit |
| A gateway could refuse an added stream in the activation's whole first snapshot (f2dfede) | The old rule used the instant of etcd's commit, which no client knows. The new one was wider than needed | A refusal is excused only in that snapshot, and until the activation is acknowledged |
| Late or jittering streams had 1.5 s instead of 750 ms | 750 ms from the snapshot's time cannot hold for a frame at 900 ms | 750 ms from the last frame, and never more than before |
| A newly dead stream has 1.5 s, and a silent stream's first frames may be left out | Nothing can tell a dead stream from a late one before the cutoff | Unchanged. That a silent stream's punctual frame can be left out is open |
| The store outage spares an activation (c244b2c) | The old fault was wrong: it deleted an acknowledged blob from two disks at once, and no write had missed them | Unchanged |

## The limit of 750 ms

A snapshot takes switch reports until 380 ms, and an election of up to 460 ms can begin just before its commit. No commit is possible before the last report or
during the election, so no protocol keeps 750 ms in that history unless it refuses reports earlier. That was built and reverted (switching-storms.md), because it publishes
the wrong topology. The limit stays, so such a seed fails; none is in `ctest`'s thousand. No user promise is broken, since the deadline is 1.5 s.
