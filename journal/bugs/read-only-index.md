# One corrupt byte made a backup's index read-only

Found by black-box testing; 0.2.0 has it too. With a write version above 2 in byte 18 of an index, SQLite opens it read-only, and every `create` that writes to that segment fails. Deleting the index ends that.

`indicates_lost_segment` omits `SQLITE_READONLY`, because a read-only disk gives it too, and a store must keep serving from such a disk. A backup now rebuilds the index in both cases; on a read-only disk, its deletion fails.

Test, which fails without the fix: `test_index_with_a_corrupt_write_version_is_rebuilt`.
