# A copy ran on the original's linked store directories

Found by black-box testing. Each `data/store-N` was a link to its own disk. A copy with a short retention deleted the original's segments.

The [ownership](../data-directory-ownership.md) covered only `data_directory`. Each directory of a node, of its blobs or of its etcd that is a link now has an owner too. The fix costs nothing.

Test: the last three cases of `test_data_on_another_disk_follows_a_move_but_not_a_copy`, which failed before.
