# An early report overrides its device's later report

Found by a tester, operator5-1. **Open; no fix was tried.** A retained `closed`, 8 s ahead, was refused. The device's clock was corrected, and its `open` was logged.
When `closed` was delivered again after its time, it was logged and counted as known.

By the code, the first arrival bounds such a report [only against an entry](bug-early-report-overrides-entry.md). The check for replays looks in `recent_reports`, and not in `early_reports_`.

Expected failure: `test_early_report_does_not_override_the_devices_later_report`.
