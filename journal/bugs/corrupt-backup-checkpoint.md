# One corrupt byte in the checkpoint made a backup useless

Suspected during black-box testing, reproduced by overwriting the file: `restore` and `create --verify` both refused the directory. Nothing else leads to the blobs.

The checkpoint is now written twice, before any expired blob is deleted, so either file is a valid backup. `verify` reports a corrupt one, and
`create --verify` replaces it. Plain `create` still refuses: the checkpoint is what tells it that the directory is this cluster's. If both are
corrupt, `--verify` goes on without that check, as there is no backup left to protect. A newer format or a read error does not count as corruption.

Test: `SurvivesOneCorruptCheckpointAndReplacesBoth` in `tests/unit/backup/backup_test.cpp`. Cost: a second file, and one more sync per run.
