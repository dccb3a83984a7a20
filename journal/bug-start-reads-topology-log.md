# The console and telemetry gateways read the whole topology log at their start: fixed for the console

Recorded by the project as part of K51. The work of a start grew with the number of topology changes.

**The console** loaded the network as it was activated, and then every later change: 600 of 600 in the test. It now takes the states from the network of the version
256 before the newest, and reads the changes from there. Pausing on an older snapshot, or **Load earlier changes**, moves that start back. The timeline's snapshots
need no states; loading theirs too read the whole log again. Cost: a log of over 256 versions needs a second download of the network.

Repeated runs on two busy cores failed, apparently because the first load of `latest` was not repeated after an error. That load and that of earlier changes now are.

Tests: `tests/system/console/test_long_topology_log.py`.

**A gateway with switch telemetry** is still open. `SwitchPublisher` starts at the initial version, because the order of reports and entries depends on the times and the kind of each
switch's last changes. Checkpoints have only the states. Starting from one would let an old report revert a later entry, so no fix was built.

Expected to fail: `SwitchPublisherTest.StartReadsOnlyRecentChanges`.
