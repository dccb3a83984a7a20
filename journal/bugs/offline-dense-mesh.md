# `gridse estimate` ran a network that is too densely meshed

Recorded by the project as K49. `validate`, `init` and an activation refuse a network whose elimination takes over 2e11 operations, but `estimate` and `calibrate` started on it,
and could run out of time or memory without a message.

Both now make the same check on the file's statuses. That costs one more symbolic analysis per run. [Switching](switching-into-dense-mesh.md) has its own fix.

Test: `test_dense_network_is_refused` in `tests/system/test_network_shapes.py`.
