# The commands tried only the first three gateways

**Found by** an independent tester: with three of four gateways down, the cluster published, but `gridse status` and `export` failed.

**Cause.** The limit on hedged copies of a slow request was a limit on the gateways that the command knew.

**Fix.** At most three copies are pending, and each failure starts the next gateway. A gateway's client is created when it is first needed. With every gateway unreachable, a command now takes a timeout per three of them.

**Test.** `test_cluster_commands.py::test_command_tries_every_gateway`.
