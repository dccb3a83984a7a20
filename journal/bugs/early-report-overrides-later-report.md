# An early report overrode its device's later report

Found by black-box testing. A retained `closed`, 8 s ahead, was refused. The device's clock was corrected, and its `open` was logged.
When `closed` was delivered again after its time, it was logged and counted as known.

The first arrival bounded such a report [only against an entry](early-report-overrides-entry.md). Among the device's reports, its wrong time still ordered it.

The collector now keeps the value of the last report that arrived for the first time, early or not. A repeated early report with another value takes the
path of an obsolete retained one: it changes nothing, and the state is unknown unless a live report has superseded it. Ignoring it silently was rejected,
because a device may repeat an announced operation when it takes place.

Test: `test_early_report_does_not_override_the_devices_later_report` and `EarlyReportTest`. Cost: after such a duplicate, the state is unknown until the next report.
