# Failed runs kept a backup disk full after a shorter retention

Found by black-box testing. [The earlier fix](full-backup-disk.md) deleted only up to the previous checkpoint's latest estimate. Failed runs had filled the disk with later segments,
which had expired too, so every run still failed.

On a full disk, `create` now also deletes the segments between the previous checkpoint's last snapshot and the first retained one. That [included the previous plans](full-disk-breaks-previous-backup.md) at first.

Test: `test_expired_segment_of_a_failed_run_is_deleted`.
