# One silent meter kept its stream out of the estimates

- **Found by** black-box testing. Release 0.2.0 did not have it.
- **Symptom.** After a broker outage, one silent meter with `hold_s`, or one invalid row, left 9,937 of 10,000 buses unobservable.
- **Cause.** Both conditions delayed every frame of both gateways until 14 ms before the input cutoff, too late for a large frame.
- **Fix.** Their two rank steps count from the arrival of the expected points, like the other ranks. A frame without a skipped sensor
  also takes half the wait, because this gateway cannot observe when that sensor reaches the other one.
- **Cost.** If only one gateway's row is invalid, a value of that sensor that takes over half the wait can miss its estimate.
- **Failed.** Ending the wait early in every case brought [an earlier bug](restarted-gateway-wins.md) back: the other gateway knew a slow point's interval and waited
  for it. So a stream that also lacks a point without `hold_s` needs [the other gateway's report](silent-meter-and-stopped-point.md).
- **Not changed.** A frame that lacks an expected point still takes the whole wait, as in the three snapshots after an outage.
- **Tests.** `CollectorTest.RestartedGatewayHasTheLastRankWhileAnotherMayHoldAValue` and `FrameWithoutASkippedSensorTakesHalfTheWait`.

The rules for held values and their unit tests were later replaced by [copying the values](../held-value-replication.md) and `HoldReplicatorTest`.
