# The gateway nearer to the broker won without its held values

- **Found by** black-box testing.
- **Symptom.** With 60 ms between the links, one reset removed all held values from 10 of 10 estimates.
- **Cause.** The last rank was only 24 ms after that gateway's own last arrival.
- **Fix.** The gateways [copy their held values](../held-value-replication.md).
- **Test.** `HoldReplicatorTest.EveryRunningGatewayHoldsExactlyTheLastValues`.
