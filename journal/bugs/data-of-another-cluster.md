# A new cluster took the old cluster's log for its own

Found by black-box testing. A witness survived the loss of the cluster, and was used again for the restore. The new cluster
waited for an operator, and the command that the status printed adopted the old log without its blobs. A data directory did not record its cluster.

It now does, in the name of an empty file. As content, a corrupt ID would have kept a member from starting that can otherwise repair itself.

Refusing foreign data is the safe default: the cause may be a wrong `cluster.toml`, and three machines that all started empty would create a
new log. With `await_restore` the operator has declared that this cluster replaces another and it creates no log, so the node moves the data
aside. It uses a subdirectory, because the node's directory may be a mount point.

Data of 0.1.0 and 0.2.0 has no record, and must be adopted for the upgrade. etcd's own cluster ID cannot stand in, since a recovery changes it.
The manual says to move such data away.

Test: `test_data_of_another_cluster_is_refused_or_moved_aside_for_a_restore`. Cost: the old data's space until it is deleted.
