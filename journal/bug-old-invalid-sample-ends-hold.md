# An old invalid sample ended a newer hold

- **Found by** a tester, connectors11-10.
- **Symptom.** A backlog sample from an hour ago removed a current value.
- **Cause.** Every older withdrawal was moved to the newest record's time, in case the clock had been set back.
- **Fix.** Only a message without a time is moved. An older one ends only the confirmations, like an older value, so after a clock reset the hold lasts up to `hold_s`.
- **Test.** `CollectorTest.OlderInvalidSampleDoesNotEndANewerHold`.

The unit tests of the fix fail with its lines reverted.
