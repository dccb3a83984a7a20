# Without a recent archive of the topology log, a restored cluster accepts no change (open)

A tester (operator4-5) corrupted such an archive in a backup. `restore --allow-missing` exited with 0 and the cluster was healthy, but each change got 503.

A coordinator appends nothing until it has indexed the `request_id` of at least the last 1,000 versions, and only an append moves that window.

`restore` now exits with 1 and names this consequence, and [an intact copy](bug-second-restore-uploads-nothing.md) can supply the archive afterwards.

Skipping the archive was considered and not built. A repeated request from it would be applied a second time, and could revert a switch. So the
coordinators would need the operator's consent in etcd, since an unreadable archive alone may be an outage of the stores.

Expected failure: `test_changes_are_accepted_without_a_recent_archive_of_the_log`.
