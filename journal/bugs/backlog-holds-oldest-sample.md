# After a last will, the oldest sample of a meter's backlog was held

- **Found by** black-box testing.
- **Cause.** The first sample was [moved to its arrival](unchanged-value-lost-after-withdrawal.md), so the newer ones preceded it.
- **Fix.** Later samples are compared with that sample's own time.
- **Test.** `CollectorTest.NewestSampleOfABacklogIsHeldAfterAWithdrawal`.

The test of the fix fails with its lines reverted.
