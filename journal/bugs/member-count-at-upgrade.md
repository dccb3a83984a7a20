# A fourth consensus node was accepted during the upgrade from 0.1.0

K5, shown by a black-box test: three members voted under a configuration with four. The proofs assume one count, and 0.1.0 recorded none.

It did not need to, since it ran only one or three members. What was missing is a way to tell its log from that of a later release
that crashed before it recorded the count. A later release either has the marker `etcd.unused`, or has created the log itself, with a
history in its metadata. A readable log with neither is now refused in a cluster of more than three. The count is recorded before that
marker is deleted, and no longer after it.

Comparing with etcd's own member list was the alternative, but that needs etcd to run, and so to vote.

Test: `LogOfTheFirstReleaseIsRefusedWithFourMembers` in `tests/unit/storage/consensus_test.cpp`.
