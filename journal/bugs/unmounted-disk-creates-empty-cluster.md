# `gridse up` created an empty cluster on an unmounted disk

Found by black-box testing. Only `data_directory` named another disk. A start without that disk was healthy, had no estimates, and forked the logs.

[The earlier check](unmounted-data-disk.md) was part of the migration of absolute paths, which applies only if `network` is in that directory too. But all nodes of `gridse up` share one data directory,
so none can tell the others that data is missing. A cluster that has run before now requires that directory to have the network file or the directory of a node.

Cost: deleting the data no longer resets a cluster; delete `cluster.toml` too.

Test: `test_start_without_the_data_disk_creates_no_empty_cluster`.
