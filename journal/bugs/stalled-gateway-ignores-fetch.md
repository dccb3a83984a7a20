# A stalled gateway held a value whose successor the other one had fetched

- **Found** with `HoldsExactlyTheLastValueOfAMeterWithALastWill`. One gateway was stalled and the other disconnected when the meter sent its last will.
- **Cause.** A stall loses no message, so the stalled gateway's value counted as current, and it refused every fetched state.
- **Fix.** It holds no value until it has received everything up to that fetch.
- **Rejected.** Taking the fetched state. It may be an old last will, and the backlog would then not restore the value.
- **Cost.** One more time per point.
- **Test.** `HoldScenarioTest.StalledGatewayHoldsNoValueThatTheOtherHasFetchedASuccessorOf`, which fails without the fix.
