# A gateway without a configuration stopped a shared UDP stream

- **Found by** black-box testing.
- **Symptom.** While one gateway received no datagrams, 11 of 15 snapshots were skipped.
- **Cause.** It sent the stop command between its unanswered requests.
- **Fix.** With `listen`, it does so only if data arrives and half of `timeout_ms` has passed. A device that answers only while stopped then starts 2.5 s later.
- **Test.** `SessionTest.StopsASharedStreamOnlyIfItsDeviceStreamsInsteadOfAnswering`.

The unit tests of the fix fail with its lines reverted.
