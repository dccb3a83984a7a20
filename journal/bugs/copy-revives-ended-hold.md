# A restarted gateway held a copied value that a switching had ended

- **Found by** black-box testing.
- **Cause.** The log lacks a timed report that confirms an entry, and the copy lacked the switching times.
- **Fix.** They are copied too.
- **Test.** `CollectorTest.CopiedValueKeepsTheSwitchingThatEndedItsHold`.

The test of the fix fails with its lines reverted.
