# A gateway without its broker kept a hold that a report had ended

- **Found by** a tester, connectors13-2. A timed report confirmed an entry, and the estimates kept a flow from between the two.
- **Cause.** The [copy](bug-copy-revives-ended-hold.md) has the switching times, but recording one did not advance `update_time_ms`, so an incremental copy omitted the point.
- **Fix.** Recording or extending a switching advances it.
- **Cost.** During an outage, a switching copies the points of its island once more.
- **Tests.** `test_report_that_confirms_an_entry_ends_a_disconnected_gateways_hold` and `HoldScenarioTest.DisconnectedGatewayCopiesASwitchingThatTheLogLacks`. Both fail without the fix.
