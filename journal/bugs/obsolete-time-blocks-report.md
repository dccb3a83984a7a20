# An obsolete early report blocked every report with its time

- **Found by** black-box testing.
- **Symptom.** Another state with the same timestamp was never applied, which is likely with whole seconds.
- **Cause and fix.** The [record in the log](early-report-after-restart.md) had only the time. Its request ID now has the value too.
- **Test.** `EarlyTapTest.ObsoleteReportDoesNotBlockAnotherValueWithItsTime`.

The unit tests of the fix fail with its lines reverted.
