# A replay after a gateway's restart left the wrong topology

Found by black-box testing. A breaker had opened and closed. A gateway restarted, and the device sent both reports again. With
2 ms between them the line stayed open for good; with 10 to 100 ms it opened and closed again in the log.

The fix for a [clock that is set back](switch-clock.md) applied an older live report at once, unless the gateway remembered it,
and a restart erases that memory. The change was effective on arrival, so the replayed `closed` was older than it by both clocks.

An older report is now applied only after it has stayed its device's last for three periods without a gap. A replay ends with the
current state, and a reset clock has no such successor. A report that the log has is recognized from the log, which survives
restarts. A change from an older report says so in its request ID, so that the rest of a slow replay can undo it.

Options: recognizing replays from the log alone misses reports that were never logged. Undoing the earlier fix leaves a wrong topology
for good after each reset of a clock. A limit on how far a clock may go back cannot separate the two, as both have any size.

Test: `test_replay_after_a_restart_changes_nothing`, `CollectorTest.OlderStatusIsPassedOnOnlyIfItStaysTheLast` and
`SwitchReconcilerTest.ReplayOfALoggedReportOnlyUndoesAnOlderReport`. Two tests that the earlier fix had changed are as in 0.2.0 again.
Cost: a change after a clock's reset is logged three periods late, and is unknown meanwhile.
