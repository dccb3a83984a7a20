# A report that was refused as early overrode a later entry

Suspected during black-box testing, and reproduced on real processes. A device with a clock 8 s ahead retained `closed`,
which both gateways refused. An operator entered `open` 2 s later. After the report's time had passed, a restart of the broker or of one gateway
logged `closed`, with an `unknown_switch_count` of 0. With a correct time in the report, the entry stood.

A report cannot be later than its first arrival, but the collector kept no record of a refused report, so the second arrival counted as the first.

The collector now keeps the arrival times of a point's last 32 early MQTT reports, and the reconciler uses them in that existing bound.
Refusing the repetition too was rejected: without an entry, it is the device's current state and should be applied.

Test: `test_report_that_was_refused_as_early_does_not_override_a_later_entry` in test_telemetry_order.py.
Cost: one hash lookup per switch report. An operation that a device announces over a period ahead needs a new report to override an entry made meanwhile.

A gateway that had restarted since still overrode the entry, which was [fixed later](early-report-after-restart.md).
