# `gridse estimate` ran a network that is too densely meshed

Recorded by the project as K49. `validate`, `init` and an activation refuse a network whose elimination takes over 2e11 operations, but `estimate` and `calibrate` started on it,
and could run out of time or memory without a message.

Both now make the same check on the file's statuses. That costs one more symbolic analysis per run. Switching is still not checked: a cluster must record the real
state of a switch whatever it costs.

That was tried on real processes, by closing all lines between 150 buses. Of 12 snapshots, 10 were published and 2 skipped. Each worker grew from 38 MB to 1.7 GB on
three cores, and publication went on after the lines were opened. A check in the workers was not built: it would add a symbolic analysis to every switch, inside the deadline.

Test: `test_dense_network_is_refused` in `tests/system/test_network_shapes.py`. Expected to fail: `tests/system/cluster/test_dense_switching.py`.
