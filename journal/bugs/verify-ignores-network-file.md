# `backup verify` accepted a corrupt network.json

Found by black-box testing: the first command of the restore then failed. `verify` read only the checkpoint and the blobs.

It now compares the file's digest with those of the backup's models. Comparing it with the newest model only would have been wrong: the
file and the checkpoint are replaced one after the other, and an interrupted `create` must leave an intact backup. The file used to be
written first, when its model might not be in the checkpoint yet. It is now written second.

Test: `DetectsAndReplacesACorruptNetworkFile` in `tests/unit/backup/backup_test.cpp`. No measurable cost.
