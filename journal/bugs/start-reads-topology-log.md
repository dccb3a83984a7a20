# The console and telemetry gateways read the whole topology log at their start: fixed for the console

Recorded by the project as part of K51. The work of a start grew with the number of topology changes.

**The console** loaded the network as it was activated, and then every later change: 600 of 600 in the test. It now takes the states from the network of the version
256 before the newest, and reads the changes from there. Pausing on an older snapshot, or **Load earlier changes**, moves that start back. The timeline's snapshots
need no states; loading theirs too read the whole log again. Cost: a log of over 256 versions needs a second download of the network.

Repeated runs on two busy cores failed, apparently because the first load of `latest` was not repeated after an error. That load and that of earlier changes now are.

Tests: `tests/system/console/test_long_topology_log.py`.

**A gateway with switch telemetry** is still open. `SwitchPublisher` starts at the initial version, because the order of reports and entries depends on the times and the kind of each
switch's last changes. Checkpoints have only the states. Starting from one would let an old report revert a later entry, so no fix was built.

From the start of both gateways to the logging of a retained state, a small network took 0.15 to 0.30 s after 10 changes, 0.35 to 0.55 s after 5,000, and 0.89 to 0.94 s
after 30,000 (three runs each, three cores). A second reader that starts at a checkpoint could serve only live reports, and would parse the model again. A full fix needs those times and kinds in the checkpoints.

Expected to fail: `SwitchPublisherTest.StartReadsOnlyRecentChanges`.
