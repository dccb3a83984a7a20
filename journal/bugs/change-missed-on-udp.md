# A configuration change was missed when UDP frames were lost

Found by black-box testing. A pause or an outage covered the minute of the change bit, and the old scale stayed in use.

Silence was counted in timer ticks, which a pause stops, and an unsolicited stream never lost its configuration.

The frames' own times now show the gap, with the rule of [bugs/change-in-test-mode.md](change-in-test-mode.md). A limit of a
few frame intervals was the first idea, but some senders declare a higher rate than they have.

Test: `SessionTest.UnsolicitedStreamIsWithheldAfterAGapInItsFrames`. Cost: after an outage of over `timeout_ms`, an unsolicited
stream waits for its next configuration, usually up to a minute.
