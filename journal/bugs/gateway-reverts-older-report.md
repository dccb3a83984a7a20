# One gateway logged an older report, and the other reverted it for good

Found by black-box testing. A breaker repeated `closed` with a time, and then opened with an older time. Up to 17 of 20 openings
were logged and reverted, and all 20 after a gateway's restart.

The report was older than the last report but newer than the log, so it was logged at the device's time. A gateway on which it had not
[settled](replay-after-restart.md) still had `closed` with a later time, and requested that. Both then took `open` for a replay, because the log had it.

Each of the three steps is corrected. An out-of-order report is effective on arrival, whatever the log has. The reconciler hears of it at
once, and overrides no other gateway's change until it has settled. A report is a replay only if the log had replaced it before it arrived.

The first alone misses a restarted gateway, which cannot know that the report is out of order. The second misses a gateway that has not
received the report yet. Waiting for the source's progress before every override would cover that too, but delays each fast reclosing.

Test: `test_gateway_that_remembers_the_time_before_a_clock_reset_does_not_revert_a_change`, and in `SwitchReconcilerTest`
`OutOfOrderReportIsLoggedAfterTheReportThatItReplaces`, `ContradictedReportDoesNotRevertAnotherGatewaysChange` and
`SettledReportRestoresItsChangeThatADelayedGatewayHasReverted`. What remains: if one gateway has restarted since the clock's reset and the other
receives the report late, the change is reverted for three periods.
