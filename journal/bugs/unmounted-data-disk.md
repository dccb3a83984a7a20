# One start without the data disk reverted to an outdated copy

Found by black-box testing, in [an earlier fix](copied-directory.md). The data of `gridse up` was copied to another disk, `cluster.toml` named it, and the old `data/` stayed.
One start without that mount rewrote the paths to the old copy. Acknowledged estimates then read as skipped, under a healthy status.

An absent `data_directory` counted as evidence that a directory with the absolute paths of 0.2.0 had been moved. An unmounted disk leaves the same files, and 0.2.0 recorded nothing that distinguishes them.

`gridse up` now refuses to start, and names both remedies.

Cost: a directory that was moved with such paths needs one edit of `cluster.toml`, as in 0.2.0.

Test: `test_start_without_the_data_disk_keeps_the_configuration`.
