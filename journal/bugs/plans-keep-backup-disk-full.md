# The previous backup's plans kept expired estimates on a full disk

Found by black-box testing, and caused by [an earlier fix](full-disk-breaks-previous-backup.md). It kept every segment up to that of the previous plans, so a failed run's expired estimates
in those could make each later `create` fail. Keeping only the segments that the previous checkpoint refers to was not enough: the reproduction's estimates were in the plans' own segment.

| Option for such a segment | Verdict |
|---|---|
| Undo the earlier fix | Destroys the only backup |
| Delete it, and write the plans again | A crash between the two does the same |
| Punch holes into its log | Needs no space, but NFS 3 and exFAT cannot |
| **Write the referenced blobs to a new log, and rename it** | Chosen |

That option had been set aside because a log and its index cannot be renamed together. They need not be: a log is complete without its index, so the index is deleted first and rebuilt afterwards.
The new log goes into the reserve that `create` leaves free, 512 MB or 10% of the disk. If another program has filled that too, the segment stays as it is.

Cost: on a full disk, one copy of the previous backup's last estimate and its plans, with an fsync per blob.

Tests: `test_failed_run_near_the_expiry_of_the_previous_plans_is_deleted[0]`, which was an expected failure, `CompactionKeepsOnlyTheNamedBlobs` and `FailedCompactionKeepsEveryBlob`.
