# A corrupt `owner` file on one store's disk stopped `gridse up`

Found by black-box testing; a regression of [the owners of linked stores](copy-runs-on-linked-stores.md). Any content counted as the name of another owner, also zeros.

A file that does not start with an absolute path now counts as absent, and the start replaces it. The cost: a copy that starts first is stopped only by the owners of the other linked directories.

Test: `test_corrupt_owner_file_is_replaced`, which fails without the fix.
