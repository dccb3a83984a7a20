# A last will with a time did not end a hold

- **Found by** black-box testing.
- **Cause.** Its time is that of the connection, so it passed for [an old sample](old-invalid-sample-ends-hold.md).
- **Fix.** That change is undone.
- **Test.** `CollectorTest.WithdrawalWithAnOlderTimeOrNoneEndsAHold`.

The test of the fix fails with its lines reverted.
