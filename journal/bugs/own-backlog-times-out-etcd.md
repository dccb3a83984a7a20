# A gateway's own backlog made etcd look unavailable

**Found by** repeating `test_every_route_at_its_quota[reads]` on two busy cores: in 1 of 26 runs, another token's write of the alarm settings got 503, "cannot reach a quorum of etcd".

**Cause.** A transaction had 1 s of wall time. It needs several turns of the event loop, and behind 7,000 requests each turn takes hundreds of milliseconds. Only the flooded gateway logged the outage.

**Fix.** A gateway's timeout runs as 20 consecutive timers, so it lasts at least 20 turns. An idle loop times out after 1 s as before, and a busy one later.

At first every role did so. The steps then outlasted an attempt's connection, so a call could be sent once more, and `RepeatsATransactionOncePerTerm` failed under load. Only gateways have such backlogs, so the other roles keep one timer.

**Result.** With the whole cluster on one core, the write got 503 in 7 of 18 runs before, and in 0 of 18 after, taking up to 3.7 s.

**Test.** `EtcdClientTest.BacklogOfTheCallersOwnLoopIsNoTimeout`.
