# A broker's restored state replaced an operator's entry, and counted as known

Found by black-box testing. An operator entered `open`, and a killed broker restored `closed` without a time. `unknown_switch_count` was 0.

Such a change was marked as undated only if it replaced a reported one. It now is unless it replaces the model file's state.

Test: `SwitchReconcilerTest.RetainedStateThatReplacesAnEntryIsUnknown`. Cost: a true change during a gap also counts as unknown after an entry.
The state is still applied, because a true change produces the same message: `test_state_that_a_broker_restores_is_not_applied` is an expected failure.
