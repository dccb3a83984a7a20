# `gridse start` exited on a full disk

Found by black-box testing. After a reboot of all three machines, the one without a free byte could not write `cluster.json` and ended
its nodes. The other two then waited for an operator.

No node needs that file. The same failure was already tolerated when a node restarted. It is now logged, and the write is repeated every second.

Test: `test_machine_runs_although_it_cannot_write_its_client_file` in `tests/system/cluster/test_machine_files.py`.
