# A value with the time of its last change never returned after a withdrawal

- **Found by** black-box testing.
- **Symptom.** After one `offline`, a meter's repeated good value was never held again.
- **Cause.** The withdrawal had a later time than the value.
- **Fix.** After a withdrawal, a value is ordered by its message's time, or by its arrival if neither message has one.
- **Test.** `CollectorTest.ValueWithTheTimeOfItsLastChangeReturnsAfterAWithdrawal`, which fails without the fix.
