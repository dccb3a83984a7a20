# `gridse start` created an empty cluster on unmounted disks

Suspected from [the same bug of `gridse up`](unmounted-disk-creates-empty-cluster.md). If the data disks of all machines were absent, as after one mistake in a shared `fstab`,
the members created a new cluster, in which the acknowledged estimates did not exist.

One machine cannot refuse an empty `data_directory`, because that is how a disk is replaced, and it catches up. The harm is only the creation. So a member writes a file beside `cluster.toml`
when it first votes, and no cluster is created while any member has one. The status names both remedies.

Cost: resetting a cluster needs the deletion of those files too. A node that cannot write there logs a warning, and lacks this protection.

Test: `test_machines_without_their_data_disks_create_no_cluster`, which failed before.
