# An older retained state replaced a newer live one

Found by black-box testing. The broker retained `closed`, and the device then sent `open` without the retain flag. Neither had a
time. After a gap, the gateway fetched `closed` and logged it. A restart did the same, also in 0.2.0.

A fetched state that differed from the last one was taken for a change during the gap. MQTT 3.1.1 clears the retain flag of live
messages, so the gateway could not know that `open` had not replaced the retained message.

After each change without a time, the gateway now fetches that topic. The answer shares the queue of the live messages, so a different
state in it is the older one. The change is then logged with a request ID that says so, once more if it is already in the log, and
no gateway lets a retained state override it. If a gap precedes the answer, a fetched value that the broker may have had before is unknown.

Options: treating every such state as unknown stops following devices that retain all changes, after each outage. MQTT 5's Retain As
Published marks live messages, but then they look like stored ones. Delaying each change until the answer saves the second log entry,
but puts a round trip to the broker before every trip of a breaker.

Test: `test_older_retained_state_does_not_replace_a_live_one`, `test_retained_state_that_changed_in_an_outage_is_applied`,
`SwitchReconcilerTest.RetainedStateThatMayBeOlderThanALiveOneIsUnknown` and `LogTellsARestartedGatewayThatTheRetainedStateIsOlder`.
Cost: one SUBSCRIBE per change without a time and gateway, and a repeated log entry for a device that leaves an older state retained.
