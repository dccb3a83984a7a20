# Files of 0.2.0 stopped all telemetry after the upgrade

Found by black-box testing. One `listen` address without `senders`, or a bus that was named like a mapped sensor's ID, left 0 of 7 readings.

Two fixes had made such files invalid, and a gateway treated any error as one of the whole configuration.

A name is ambiguous only among the elements that fit the row's unit. The senders of a device with a host name are that name's addresses. On a gateway,
an invalid source stays disconnected, and an invalid row removes only its element. That includes duplicates, surplus cells and unclosed quotes.
Commands that validate the files still refuse them. A gateway with a partial map would have complete frames early and beat the other one, so a stream
with a skipped sensor has the last rank.

An unsolicited stream on a public address still needs `senders`: accepting any sender is [the earlier bug](listen-accepts-any-sender.md).

Tests: `test_invalid_sources_stop_no_other_source`, `test_listen_address_accepts_the_device_that_a_host_name_stands_for`,
`PointMapTest.NameOfAnElementThatTheUnitDoesNotFitIsNoAmbiguity`, `PointMapTest.NoInvalidRowStopsAnUnrelatedElementOnAGateway` and
`CollectorTest.FrameWithoutASkippedSensorHasTheLastRank`. Cost: such a stream takes the whole wait until the file is corrected.
