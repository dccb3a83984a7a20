# A periodic report with a fast clock was never applied

- **Found by** black-box testing.
- **Symptom.** A breaker whose clock was 3 s fast repeated `open` every 2 s, and stayed closed in the log.
- **Cause.** Each message replaced the postponed report before its time.
- **Fix.** The first and the last report of the current value are both kept. The first alone would lose a repetition that follows an operator's entry.
- **Not changed.** Each further early report makes the state count as unknown again, until the next postponed one is due.
- **Tests.** `EarlyTapTest.PeriodicReportIsAppliedAtTheTimeOfTheFirst` fails without the fix. `RepetitionsBeforeAnEntryDoNotOverrideIt` and `RepetitionAfterAnEntryIsApplied` check that the order against entries is unchanged.
- **Second reading.** Stricter than the replaced expected failure, which accepted any report: it requires the value and its time. It fails if a repetition replaces the first report.
