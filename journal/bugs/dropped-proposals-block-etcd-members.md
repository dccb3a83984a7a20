# After the loss of etcd's leader, gateways used neither surviving member

**Found by** an independent tester, in a review of the [longer connection timeout](areas-flood-etcd-with-handshakes.md), and then on real processes.

**Symptom.** Three gateways were read continuously while the leader was killed. All answered 503 from 1 s to 5.2 s afterwards, in both of two kills, although etcd had a leader again.
With 28 gateways and area nodes, the same lasted from 1 s to about 3 s, in two kills and one pause. The coordinators' client has no such timeout.

**Cause.** A call is hedged to both followers, which forward it to the failed leader and answer only at etcd's request timeout. A member with an attempt older than 1 s counted as overloaded, until that attempt's connection ended.

**Fix.** An attempt of an earlier Raft term is never overdue, and counts only toward twice the call limit. A throttled client also polls a blocked member, because it would otherwise not learn of the new term.
Each member was then killed and paused once in both clusters, and no read failed.

**Tests.** `UnansweredAttemptsOfAnEarlierTermBlockNoMember` and `ElectionsAtMostDoubleTheUnansweredAttempts` of `EtcdThrottlingTest`.

**Cost.** During repeated elections, a client may hold twice as many connections to a member. That was not measured on many machines.
