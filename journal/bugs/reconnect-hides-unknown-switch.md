# A reconnect made a switch with a bad quality known

- **Found by** black-box testing.
- **Symptom.** The older retained state counted as current after an unretained bad quality.
- **Cause.** The invalid report did not count as the device's last.
- **Fix.** It does, so a retained report that the gateway has seen before it stays unknown.
- **Test.** `FetchedStateTest.DoesNotRefuteALaterBadQuality`.

The unit tests of the fix fail with its lines reverted.
