# A new directory overwrote the `owner` and the network of another cluster

Found by black-box testing. The link `data` of a new directory led to another cluster's disk. Its nodes refused that data, but `gridse up` had already replaced both files, which locked the original out.

Only a resume checked the [ownership](../data-directory-ownership.md). A creation now does too, before it writes anything. The fix costs nothing.

Test: `test_new_directory_leaves_the_linked_data_of_another_unchanged`, which failed before.
