# No backup was saved again after a restore

Found by black-box testing, and caused by [an earlier fix](lost-blob-stops-backups.md). A scheduled `create` ran after the old cluster had lost its stores. The backup was restored,
and every `create` of the new cluster in that directory exited with 1.

`missing_blobs` kept the entries of the checkpoint that was not saved. Each run retried them and counted them as missing, although no checkpoint reached them any more.

The list is now trusted only if its checkpoint was saved. Otherwise the next run traverses everything, and counts only what it reaches. The other entries are still retried but not counted.
Dropping them would be wrong if a later checkpoint referred to a saved parent again, which an update does not read.

Cost: each run after one that could not save its checkpoint for a missing blob reads the whole backup.

Test: `BackupTest.MissingBlobsOfAnUnsavedCheckpointDoNotAffectTheRestoredCluster`, which fails without the fix.
