# A disconnected gateway kept a fetched value despite the other one's withdrawal (partly open)

- **Found by** a tester, connectors12-2.
- **Cause.** A copy needed a later time than the fetched value.
- **Fix.** A live message wins at an equal time. Open, not attempted: a fetched `on_change` value is not confirmed after an outage of each gateway.
- **Test.** `CollectorTest.CopiedWithdrawalReplacesAFetchedValueWithItsTime`, and `KnownHoldLimitTest.FetchedValueIsKnownUntilTheSourcesProgress` as the expected failure.

The test of the fix fails with its lines reverted.
