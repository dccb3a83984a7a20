# The compaction of a full backup disk dropped intact blobs

Found by black-box testing, and caused by [that compaction](plans-keep-backup-disk-full.md). After one flipped bit in an index entry, or one transient read error, a failed `create` left a backup that `verify` refused.

The compaction read through the index, and dropped each blob that it did not get, with all that the blob reaches. `verify` searches the log in that case.

It now reads as `verify` does, and compacts nothing if any referenced blob is unreadable. Whole segments are still deleted then, as before.

Cost: the last estimate and its plans are held in memory. A backup that lacks one of those blobs, or a part of a log, is not compacted.

Test: `test_failed_run_keeps_blobs_whose_index_entries_are_corrupt`, which fails without the fix.
