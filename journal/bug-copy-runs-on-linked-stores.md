# A copy ran on the original's linked store directories

Found by a tester, core11-2. Each `data/store-N` was a link to its own disk. A copy with a short retention deleted the original's segments.

The [ownership](data-directory-ownership.md) covered only `data_directory`. Each node's directory that is a link now has an owner too. Links further down are not examined. The fix costs nothing.

Test: the third case of `test_data_on_another_disk_follows_a_move_but_not_a_copy`, which failed before.
