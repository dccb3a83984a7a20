# A restarted gateway applied an obsolete early report

Left open by [an earlier fix](early-report-overrides-entry.md). A retained `closed`, 15 s ahead, was refused, and an operator entered `open`.
A gateway that restarted after the report's time logged `closed`. The refusal was only in the gateways' memory.

When an entry or a report supersedes an early report, the gateways now log the unchanged state once more, with the early report's time in the request ID.
No gateway applies a report with that time, and the change does not count as a statement of the device. Older gateways read it as an ordinary repetition.

Options: logging every refusal lets a periodic device with a fast clock fill the log. The log refuses an empty update. Repeating the state with the early
report's time as its effective time has to wait for that time, and turns an entry into a report. Refusing every retained state after an entry loses real
changes during an outage.

Test: `test_restarted_gateway_does_not_override_an_entry_with_an_early_report`, and `EarlyReportTest`, which compares the log with the true order of random
entries and reports across gaps and restarts. Cost: at most one topology version per superseded early report, with the source as its author.

Open: a report that no gateway received while it was early equals a real change during an outage (`test_early_report_that_no_gateway_received_does_not_override_an_entry`).
The random test found [a second case](retained-early-report-before-unretained.md).
