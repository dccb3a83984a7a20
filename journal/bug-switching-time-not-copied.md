# A gateway without its broker keeps a hold that a report has ended (open)

- **Found by** a tester, connectors13-2. A timed report confirmed an entry, and the estimates kept a flow from between the two.
- **Cause.** The [copy](bug-copy-revives-ended-hold.md) has the switching times, but `record_switching` does not advance `update_time_ms`, so an incremental one omits the point.
- **Left to try.** Advancing that time.
- **Test.** `test_report_that_confirms_an_entry_ends_a_disconnected_gateways_hold`, an expected failure.
