# An old invalid sample ended a newer hold (open)

- **Found by** black-box testing.
- **Symptom.** A backlog sample from an hour ago removed a current value.
- **Cause.** Every older withdrawal was moved to the newest record's time, in case the clock had been set back.
- **Failed.** Ignoring older withdrawals [kept a value after a last will](timed-last-will-keeps-hold.md), which is the same message and a wrong answer. That was undone.
- **Test.** `KnownHoldLimitTest.OlderInvalidSampleDoesNotEndANewerHold`, an expected failure.
- **No fix is possible** from the message: a backlog's invalid sample and a last will can have the same bytes after the same value, and need opposite effects.
  Restoring the value at the backlog's next sample would also restore it when a meter reconnects after its will, although it has been withdrawn.
