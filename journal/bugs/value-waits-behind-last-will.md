# A timed value that waited behind a last will was not held (partly open)

- **Found** with `HoldsExactlyTheLastValueOfAMeterWithALastWill`.
- **Cause.** A last will without a time gets that of its arrival. After a stall, that is later than the time of the meter's next value.
- **Fix.** A live value follows it unless its message's time precedes the will's earliest possible time. No cost.
- **Open.** A slow clock or a latency above the time between the two messages has the same effect. The value then equals a repeated old message, which
  `ValueWithTheTimeOfItsLastChangeReturnsAfterAWithdrawal` requires not to be held. `KnownHoldLimitTest.ValueDirectlyAfterALastWillWithoutATimeIsHeld` is the expected failure.
- **Test.** `HoldScenarioTest.ValueThatHasWaitedBehindALastWillIsHeld`, which fails without the fix.
