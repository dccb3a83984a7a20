# A frame with an invalid row can precede the other gateway's complete one

- **Found** as a cost of [an earlier fix](silent-meter-delays-stream.md). It was not run on a cluster.
- **Symptom.** If a row is invalid on one gateway only, a value of its sensor that takes over half of `wait_ms` can miss its estimate.
- **Cause.** That gateway cannot observe the sensor, and releases its frame after half the wait.
- **Failed.** The whole wait kept large streams out of the estimates when the row was invalid on both gateways, which is worse.
- **Fix.** Each gateway reports its streams with an invalid row. A frame takes the whole wait while another gateway has valid rows and the stream's sources.
- **Test.** `PeerReportTest.FrameWithAnInvalidRowLeavesTheOtherGatewayItsWholeWait`.
