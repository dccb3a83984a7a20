# A fetched value was not updated from the other gateway

- **Found by** black-box testing.
- **Symptoms.** A disconnected gateway kept a withdrawn value. An `on_change` value whose key was no longer retained expired after one reset of each gateway.
- **Causes.** A copy needed a later time than the fetched value. A fetched value's copy did not say until when its gateway had had no gap.
- **Fixes.** A live message wins at an equal time. A fetched value's copy has its source's progress while it can be confirmed, and a gateway with the same record
  continues the confirmations if that reaches its own connection. The value does not become current by that, because it may have an unretained successor.
  That progress has its own field, `confirmable_until_ms`, so it also covers a live value that was fetched again after a common outage.
  `HoldScenarioTest.HeartbeatsConfirmALiveValueThatWasFetchedAgain` fails without it, and replaces an expected failure that read the field `known_until_ms`.
- **Tests.** `CollectorTest.CopiedWithdrawalReplacesAFetchedValueWithItsTime` and `HoldReplicatorTest.HeartbeatsConfirmAFetchedValueUntilBothGatewaysHaveAnOutageAtOnce`. Each fails without its fix.
- **Second reading.** Stricter than the replaced expected failures: both tests of heartbeats require the delivered value instead of a field. Both fail if `confirmable_until_ms` is not copied.
  A further reader, who wrote neither, agrees. Both also fail if a copy uses `known_until_ms` for that field, which was the replaced test's bug.
