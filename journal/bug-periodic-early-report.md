# A periodic report with a fast clock is never applied (open)

- **Found by** a tester, connectors12-6.
- **Cause.** Each message replaces the postponed report before its time.
- **Left to try.** Keeping the first of equal reports.
- **Test.** `KnownHoldLimitTest.PeriodicEarlyReportIsPassedOn`, an expected failure.
