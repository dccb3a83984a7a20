# A timed last will from a disconnect did not end a hold

- **Found by** black-box testing. It was retained while neither gateway was connected. 2 MW stayed held, with a healthy status.
- **Cause.** `record_value` dropped a fetched message with an older time, so the [fix](timed-last-will-keeps-hold.md) covered only a live one. A copy was ordered by that time too.
- **Fix.** A fetched withdrawal counts as sent at any time up to its fetch, also against another gateway's value. A gateway without a gap still overrides it.
  The exceptions are the last eight withdrawals that arrived in order and at their own time, which no last will does. The gateways copy those times.
- **Rejected.** Accepting every fetched withdrawal loses an unretained value after an old retained one, which `EveryRunningGatewayHoldsExactlyTheLastValues` forbids.
  Ignoring each one that was received before misses a client that sets its will once and reconnects.
- **Failed.** Requiring only the timely arrival kept a withdrawn value in 14 of 6,000 seeds, in which a connection lasted under 0.5 s and its will was repeated.
- **Cost.** A meter that retains its last will but not its values loses its hold at a gap of all gateways, as it already did with a will without a time.
- **Tests.** `test_last_will_from_a_disconnect_ends_a_hold` and `FetchedLastWillTest`, which fail without the fix.
  `HoldReplicatorTest.HoldsExactlyTheLastValueOfAMeterWithALastWill` has random faults, also of both gateways. It has 1,000 seeds, and passed 6,000.
