# An early report was never applied

- **Found by** black-box testing.
- **Symptom.** A retained `open` that was 4 s ahead stayed unknown, and the line closed, until a gateway restarted.
- **Cause.** Only a repetition applied it, and the audit discards known payloads.
- **Fix.** The collector keeps an early report while it is its point's last message, and repeats it once the source has progressed to its time without a gap.
  Fetching it instead would miss unretained reports. The oracle of `EarlyReportTest` checks that it overrides no later statement.
- **Tests.** `EarlyTapTest.ReportIsAppliedAndKnownOnceItsTimeHasCome`, `test_early_report_is_applied_once_its_time_has_come`.

The unit tests of the fix fail with its lines reverted.
