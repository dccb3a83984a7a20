# After a restart, a reactive power counts as a quality again (open)

- **Found by** a tester, connectors13-7. A row with numeric `good_values` lost its power while the unmapped `q` was 0.
- **Cause.** Only the process knows that this `q` [has had a fraction](bug-upgrade-invalidates-payloads.md).
- **Left to try.** Copying that between gateways. `quality_key` avoids the bug.
- **Test.** `test_integer_reactive_power_is_no_quality[True]`, an expected failure.
