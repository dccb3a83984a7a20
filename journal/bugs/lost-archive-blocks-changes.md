# Without a recent archive of the topology log, a restored cluster accepted no change

A black-box test corrupted such an archive in a backup. `restore --allow-missing` exited with 0 and the cluster was healthy, but each change got 503.

A coordinator appends nothing until it has indexed the `request_id` of at least the last 1,000 versions, and only an append moves that window.

`restore` now exits with 1 and names this consequence, and [an intact copy](second-restore-uploads-nothing.md) can supply the archive afterwards.

An unreadable archive alone may be an outage of the stores, and skipping it would let a repeated request revert a switch. So `restore --allow-missing` now lists the versions
of each archive that the backup lacks, and that list is written to `gridse/omissions` with the heads. A coordinator whose read fails skips exactly those versions. It reads first,
because another copy may have supplied the archive since. Any other unreadable version is a problem in the status.

Cost: the request IDs of a lost archive are not recognized. While it is in the window, a starting coordinator waits 3 s for it. Every coordinator reads one more key at its start.

Tests: `test_changes_are_accepted_without_a_recent_archive_of_the_log` and `test_status_reports_an_unreadable_archive_that_blocks_changes`.

This left [the other readers of the log](lost-archive-stops-log-readers.md) and [a later intact copy](completed-restore-repeats-request.md).
