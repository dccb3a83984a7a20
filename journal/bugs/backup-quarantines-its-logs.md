# Reading a backup could damage it, and repairing it took one run per segment

Found by black-box testing. With one zeroed page in an index, `backup verify` renamed the intact log to `*.corrupt`, after which
every model was missing. With truncated logs, `create --verify` exited with 1 once per segment.

All three commands opened the backup as a store's disk. A store quarantines a segment at the first SQLite error and throws, which is
right when two peers have the blobs. A backup may be the only copy.

| Option for `verify` and `restore` | Verdict |
|---|---|
| The store's code, rebuilding the index in place | Writes to the only copy, and fails on a read-only or full medium |
| Ignore the indexes and scan every log | Reads everything twice, holds an entry per permanent blob in memory, and loses a blob whose record header is corrupt |
| **Open the index as `immutable`, check each digest, and scan the log only after a miss** | Chosen: `SegmentReader`. It also covers the write-ahead log of a killed `create`, which `immutable` ignores |

`create` keeps the store's code, with `CorruptionPolicy::kRebuildIndex`: it deletes the index, never the log, and repeats the operation.

An existing test simulated corruption by appending a record with wrong content. The new reader found the intact earlier record, so the
test now changes a byte of the log.

Tests: `ReadsPastCorruptIndexesAndChangesNoFile`, `ReadsPastACorruptRecordHeader` and `RepairsTruncatedLogsInOneRun` in
`tests/unit/backup/backup_test.cpp`. Cost: one scan of a segment that lacks a blob, with about 100 bytes of memory per blob.
