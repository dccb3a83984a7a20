# A remaining coordinator of 0.2.0 expired estimates during the upgrade

Suspected during black-box testing, reproduced on three machines with TLS and a retention of 15 s. Two were stopped for 20 s and upgraded, while the third kept running 0.2.0. When the frames stopped,
its coordinator committed a skip, and all 17 estimates from before the outage gave 410.

The nodes of the two releases refuse each other, but share etcd. The old coordinator read the new commit records, ignored their publication gaps, and [counted the outage](retention-after-outage.md).
A first attempt, without TLS and with continuous frames, showed nothing.

Commit records now have format 2, which 0.2.0 refuses. An append must have read the head, so the first record of 0.3.0 ends all appends of 0.2.0. The fix costs nothing.

Test: `RecordFormatTest.EarlierReleasesRefuseACommitRecordWithPublicationGaps`. The suite has no executable of 0.2.0, so it checks only the refusal.
