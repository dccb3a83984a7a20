# A gateway of a restored cluster never became ready

`test_old_backup.py` failed once in CI, waiting for readiness. The first guess was a port that another test had taken. Six loops of the same restore on four busy cores
gave about 8 stuck clusters in 250, always with "the gateway is loading the network model".

A gateway reads etcd only if a heartbeat reply shows a newer topology, layout or placement. If notices brought all three first, it never read the commit log, and took snapshot 0 for the
first undecided one. So it waited for the routes of the backup's model, which the upgrade had just replaced. The skip of the gap used to correct that, but
since [the time stands still](../clock-steps.md) until a frame arrives, no commit follows. A source that waits for `/readyz` would have waited for ever.

The gateway now also reads etcd while it lacks a commit head that the coordinator has. The same loops then gave 0 of 240.

Test: `GatewayThatHasEverythingElseFromNoticesReadsTheCommitLog`. A timeout of `wait_until_ready` now prints each gateway's reason, the status's problems and the end of the logs.
