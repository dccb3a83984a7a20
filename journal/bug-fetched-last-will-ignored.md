# A timed last will from a disconnect does not end a hold (open)

- **Found by** a tester, connectors13-1. It was retained while neither gateway was connected. 2 MW stayed held, with a healthy status.
- **Cause.** `record_value` drops a fetched message with an older time, so the [fix](bug-timed-last-will-keeps-hold.md) covers only a live one.
- **Left to try.** Accepting a fetched withdrawal that the gateway has not received before.
- **Test.** `test_last_will_from_a_disconnect_ends_a_hold`, an expected failure.
