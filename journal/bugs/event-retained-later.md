# An event that was retained a moment later blocked the next retained change

Found by black-box testing. A device sent `open` without the retain flag, and 0.5 s later with it. A `closed` that it retained during
an outage was never applied, although 0.2.0 applied it.

The fix for an [older retained state](older-retained-state.md) fetched a topic only after a change, so the gateways and the log went on
assuming that the broker retained `closed`.

A gateway now fetches the topic again after each report until the broker agrees, and then logs the state as an ordinary one. It logs either
finding only once its source has delivered everything up to the last change. Otherwise a delayed gateway and a current one would alternate.

Test: `test_event_that_is_retained_later_does_not_block_the_next_retained_state` and
`SwitchReconcilerTest.LogsOnceThatTheBrokerNoLongerRetainsAnOlderState`. Cost: one more log entry for such a change, and one fetch per
report of a device that leaves another state retained.
