# A reconnect revived a value that a timed last will had withdrawn

- **Found by** black-box testing. Only the value was retained. After both gateways had reconnected, 2 MW was held again.
- **Cause.** The [last will](timed-last-will-keeps-hold.md) was moved to the sample's time, and the fetched value to its message's, which is later.
- **Fix.** A record has its message's time, and a withdrawal inherits the latest. A fetched value follows it only with a later one. Copies are ordered in the same way.
- **Rejected.** Moving only an older last will misses one whose connection is later than the value's last change.
- **Failed.** One message time per point, merged between the gateways, could not tell whose record was the later. A restarted gateway lost a repeated value in 26 of 6,000 seeds.
- **Cost.** One more time per record.
- **Tests.** `test_reconnect_revives_no_value_after_a_last_will` and `HoldScenarioTest.FetchRevivesAnUnchangedValueOnlyIfItWasSentAfterTheLastWill`. Both fail without the fix.
