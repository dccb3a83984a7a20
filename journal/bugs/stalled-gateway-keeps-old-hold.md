# A stalled gateway supplied replaced and withdrawn held values

- **Found by** a randomized script on real processes.
- **Symptom.** While one gateway's link to the broker stalled, estimates had held values that the other gateway knew to be outdated.
- **Cause.** A gateway asked for the other one's range only after a gap or a disconnect, and a stall becomes one only after 10 s.
- **Fix.** It also asks during a stall. If the other gateway is ahead, it withholds that source's held values until the stall ends.
  It does not discard them, because a stall loses no message.
- **Cost.** A value that only the stalled gateway has is missing meanwhile. The [first seconds](hold-before-peer-report.md) remain open.
- **Test.** `CollectorTest.StalledSourceHoldsNothingWhileAnotherGatewayIsAhead`.

The rules for held values and their unit tests were later replaced by [copying the values](../held-value-replication.md) and `HoldReplicatorTest`.
