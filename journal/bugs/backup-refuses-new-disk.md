# `backup create` refused the root of a new disk

Found by black-box testing. A dedicated ext4 disk was "neither empty nor a backup", because its root has `lost+found`.

The check for an unrelated directory now ignores that entry, as a node's data directory already does.

Test: `test_backup_accepts_the_root_of_a_new_file_system`.
