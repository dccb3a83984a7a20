# A last will with a time did not end a hold

- **Found by** a tester, connectors12-3.
- **Cause.** Its time is that of the connection, so it passed for [an old sample](old-invalid-sample-ends-hold.md).
- **Fix.** That change is undone.
- **Test.** `CollectorTest.WithdrawalWithAnOlderTimeOrNoneEndsAHold`.

The test of the fix fails with its lines reverted.
