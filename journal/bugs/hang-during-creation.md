# A cluster hung if its only log was lost during its creation

K38, recorded in [the journal](../fixed-membership.md) and shown on real processes by a black-box test. One member had a log, the power failed,
and that log came back corrupt. No rule applied, and the status printed no command.

If all other members have agreed to create the cluster and have stored no entry since, nothing can have been committed, and the cluster
is created again. An empty disk among them does not count, because it may have had entries.

That was tried once before and reverted, because the second attempt had the first one's cluster ID, and the simulator delivered old messages
to it. Each attempt now derives etcd's IDs from its plan. With disk faults before the first commit enabled again (K67), 1 of 4,000 seeds
showed a second form: voters of a recovery had logs without any entry when the only real log was lost. Such a log now counts as unused too.

Test: `CreatesTheClusterAgainIfItsOnlyLogIsCorrupt` in `tests/unit/storage/member_supervisor_test.cpp`, and `simulate --consensus`.
