# A stalled disk counted as healthy, and blocked a recovery

Found by black-box testing. With one etcd member's fsync hanging, the status was healthy. Stopping another machine then stopped
publication, and after that machine's reboot the three good members never recovered. A store whose fsync took 1.5 s was healthy too.

etcd's status call reports the last known leader, from a variable that its blocked Raft thread no longer updates. While any member
seemed to serve, nobody planned a recovery.

| Evidence of a live member | Verdict |
|---|---|
| Its committed index keeps up with the others' | Fails if its stall is what ends the commits |
| A write through it | Adds log entries, and so fsyncs, on all members |
| **A linearizable read through it** | Chosen. It passes through the Raft thread and needs no disk |

A member reads once a second, and stops counting as serving after 20 answered status polls without a result. Counting polls instead of
time keeps a paused or starved machine from failing the test.

A store is not ready if three writes of the last 10 s took over half of the commit cutoff, since a snapshot needs two in sequence, or if one has
been hanging for 3 s. The first version took the shortest of the last three writes. It passed its unit test and failed the reproduction script, presumably
because a write of blobs that are already stored needs no sync.

Tests: `tests/system/faults/test_stalled_log.py`, and `IsNotReadyWhileItsWritesAreTooSlowForASnapshot` in
`tests/unit/protocol/store/store_test.cpp`.
