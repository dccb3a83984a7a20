# A full backup disk was not freed, or cost values of the aggregates

Both were found by independent testers.

1. On a full disk, `backup create` deleted the previous backup's estimates up to its last one, although that checkpoint's aggregates ended earlier. The restored row had 1 of 21 samples, and nothing said so.
   The limit is now also at most the checkpoint's aggregate cursor. A checkpoint of 0.3.0 or earlier has none, and is freed as before, because its disk would otherwise stay full.
2. Without any free space it deleted nothing, because it first had to write the limit into the checkpoint. The limit is now first recorded in the name of an empty file, which every reader of the checkpoint applies.
   The checkpoint is rewritten after the deletion. A reserve file was not built, since existing backups would lack it.

Cost: a full disk keeps up to one more interval of estimates. A file system that has no inode left, or needs space to delete, is still not freed.

Tests: `test_disk_without_free_space_is_freed_of_aggregated_estimates_only` and `ExpiryMarkerOfAnInterruptedRunAppliesUntilTheNextCheckpoint`.
