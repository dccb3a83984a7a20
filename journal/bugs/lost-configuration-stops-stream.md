# A gateway that lost only configuration frames stopped a shared stream

- **Found by** black-box testing. 13 of 15 snapshots were skipped.
- **Cause.** The device [seemed to answer only while stopped](cut-off-gateway-stops-stream.md), and no start followed a stop that brought no answer.
- **Fix.** Each stop is an attempt of limited duration that ends with a start command, before the session ends. The attempts back off across sessions.
- **Cost.** The gateway cannot tell the two cases apart without an attempt, and each can cost the other receivers one snapshot.
  After a long loss of answers, a device that answers only while stopped is read at the next attempt, which can be over 5 minutes later.
- **Tests.** `SessionTest.RestartsASharedStreamIfStoppingItBringsNoAnswer` fails without the fix. `StopsOfASharedStreamBackOffAcrossSessions` and
  `SharedStreamStaysStoppedUntilTheFallbackToConfiguration2` check the attempts.
- **Second reading.** Stricter: the expected failure became an assertion, and also requires a start for each stop. It fails without the start command.
