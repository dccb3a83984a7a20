# The gateway that reconnected last kept an outdated value

- **Found by** black-box testing.
- **Symptom.** After a common outage, half of the estimates had a value that was replaced between the two reconnects.
- **Cause.** Values were discarded only if the other gateway's connection preceded the outage.
- **Fix.** The gateways [copy their held values](../held-value-replication.md).
- **Test.** `HoldReplicatorTest.EveryRunningGatewayHoldsExactlyTheLastValues`.
