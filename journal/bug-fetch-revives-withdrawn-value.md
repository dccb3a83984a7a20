# A reconnect revives a value that a timed last will has withdrawn (open)

- **Found by** a tester, connectors13-9. Only the value was retained. After both gateways had reconnected, 2 MW was held again.
- **Cause.** The [last will](bug-timed-last-will-keeps-hold.md) is moved to the sample's time, and the fetched value to its message's, which is later.
- **Left to try.** Moving the last will to that message's time.
- **Test.** `test_reconnect_revives_no_value_after_a_last_will`, an expected failure.
