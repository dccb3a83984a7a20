# `continue-without` ignored stores that showed a loss

The [stores' positions](continue-without-old-disk.md) make the command ask for `--accept-loss`. In three cases a reachable store had a newer disk, and the command dropped estimates without asking.

| Found by | Cause | Fix |
|---|---|---|
| A black-box test | A store from `gridse add` is listed only in etcd, which had no quorum | A consensus node saves the membership. Members relay the stores' replies, because the old disk may predate the store |
| A review of the first fix | A member whose etcd still ran reported no position, so nothing was compared. The status could also name the wrong log as the newest | It reads the end of its log when it lacks a quorum, and every 10 s then |
| The test of that case | A leader that resumed from a pause overwrote the stores' position with its old one | A store keeps the later position of a history |

etcd's status gives only the commit index, which lags behind the leader's and would report false losses. Letting the added store announce itself would need the transport to accept unknown names.

A store that was added after all remaining disks were last written is still unknown.

Cost: the command always waits until its member has not voted for 2 s, since it cannot know how many stores the others know.

Tests: `test_added_store_shows_an_old_disk` and `test_store_shows_an_old_disk_while_the_lagging_member_runs`, which failed before.
