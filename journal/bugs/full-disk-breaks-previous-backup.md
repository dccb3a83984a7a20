# A run that failed on a full disk broke the previous backup

Found by black-box testing, and caused by [an earlier fix](failed-backup-keeps-disk-full.md). After the failed `create`, `verify` exited with 1 and `restore` refused the backup.

That fix assumed that a checkpoint needs no segment after its last snapshot. But the `snapshot_id` of a plan is its expiry, which is hundreds of periods later.

The deletion now spares each segment that a traversal of the previous checkpoint reaches, so it assumes nothing about any type of blob.

Cost: on a full disk, one traversal of the logs and of the one estimate that remains.

Test: `test_failed_run_keeps_the_plans_of_the_previous_backup`, which failed before.
