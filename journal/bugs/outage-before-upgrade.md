# An outage from before the upgrade counted toward the retention

A black-box test upgraded a cluster of 0.2.0 with 10 s of estimates around an outage, and set `25s`. Half of the estimates expired, as they would in 0.2.0.
Only commit records of 0.3.0 [list the gaps](retention-after-outage.md).

Each commit record now names the snapshot up to which its list is incomplete. Once the retention is finite, `GapScanner` reads the retained records up to
that snapshot, and the next commit stores their gaps. That range is immutable, so either coordinator's result is valid, and the scan never has to catch up with the head.

| Option | Verdict |
|---|---|
| Count the whole earlier history as one gap | Can double the stores' size |
| Expire nothing until the scan is complete | One lost archive would fill the stores |
| Resume expiry at the first failed read | One election of etcd would delete the estimates |
| **Resume it after 16 consecutive failed reads, at most one per commit** | Chosen at first. [It lost estimates](late-stores-expire-estimates.md), and was replaced |

Cost: 3 bytes per commit record, or 8 until the scan. The stores grow, and a shorter retention waits, for the duration of one scan, which
a restart of the coordinator begins again. It reads 256 records at a time, and was not timed on a long log. With `forever` nothing is read.

Tests: `UnlistedGapTest` in `tests/unit/protocol/retention_test.cpp`, and on the data of 0.2.0
`test_outage_before_the_upgrade_does_not_count_toward_the_retention` and `test_only_the_estimates_beyond_the_retention_expire_after_the_upgrade`.
