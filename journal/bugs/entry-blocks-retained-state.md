# An old entry blocked a retained state for good

Suspected during black-box testing. An operator entered `open`, and the device confirmed it. It closed while both gateways were down, retained and
without a time. After their start the line stayed open, counted as unknown, until the device's next message.

A retained state without a time [must not undo an entry](waiting-switch-report.md), because it may be the report that the operator
corrected. The confirmation rules that out, but it changed nothing, so only the gateways' memory had it.

A state without a time that arrives after an entry and equals it is now logged once, with the source as its author. The entry is then no
longer the last statement. Inferring that from the log was considered: a corrected report and a confirmed entry leave the same log.

Test: `test_entry_that_the_device_confirmed_does_not_block_a_later_retained_state` and
`SwitchReconcilerTest.LogsOnceThatADeviceWithoutTimesConfirmsAnEntry`. Cost: one more topology version per confirmed entry. An entry that
no gateway saw confirmed still stands, and the state is unknown.
