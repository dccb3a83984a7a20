# A gateway without its broker kept a hold that a report had ended (partly open)

- **Found by** black-box testing. A timed report confirmed an entry, and the estimates kept a flow from between the two.
- **Cause.** The [copy](copy-revives-ended-hold.md) has the switching times, but recording one did not advance `update_time_ms`, so an incremental copy omitted the point.
- **Fix.** A copy also selects by the [time at which a switching was recorded](switching-copied-repeatedly.md).
- **Cost.** During an outage, a switching copies the points of its island once more.
- **Tests.** `test_report_that_confirms_an_entry_ends_a_disconnected_gateways_hold` and `HoldScenarioTest.DisconnectedGatewayCopiesASwitchingThatTheLogLacks`. Both fail without the fix.
- **Open.** A gateway that lacks only the switch's source requests no copy of another source. `SwitchingThatTheLogLacksIsCopiedFromAnotherSource` is the expected failure.
- **Left to try.** Logging the confirming report as a reversed state, which adds a topology version to most entries. Polling during an outage of any switch's source
  would never end for a phasor unit that accepts one client.
