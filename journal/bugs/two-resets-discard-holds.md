# A reset of each gateway's connection discarded all held values

- **Found by** black-box testing.
- **Symptom.** Buses were unobservable until the meters reported again, with a healthy status.
- **Cause.** Each gateway relied on the other one, which had already discarded its values.
- **Fix.** The gateways [copy their held values](../held-value-replication.md).
- **Test.** `HoldReplicatorTest.EveryRunningGatewayHoldsExactlyTheLastValues`, `test_unretained_value_survives_a_restart_of_each_gateway`.
