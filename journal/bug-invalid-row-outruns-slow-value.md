# A frame with an invalid row can precede the other gateway's complete one (open)

- **Found by** a developer, as a cost of the [fix for connectors8-2](bug-silent-meter-delays-stream.md). It was not run on a cluster.
- **Symptom.** If a row is invalid on one gateway only, a value of its sensor that takes over half of `wait_ms` can miss its estimate.
- **Cause.** That gateway cannot observe the sensor, and releases its frame after half the wait.
- **Failed.** The whole wait kept large streams out of the estimates when the row was invalid on both gateways, which is worse.
- **Left to try.** Taking the whole wait only while the other gateway reports valid files.
- **Test.** `KnownHoldLimitTest.FrameWithAnInvalidRowLeavesTheOtherGatewayItsWholeWait`, an expected failure.
