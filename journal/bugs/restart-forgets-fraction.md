# After a restart, a reactive power counted as a quality again

- **Found by** black-box testing. A row with numeric `good_values` lost its power while the unmapped `q` was 0.
- **Cause.** Only the process knew that this `q` [had had a fraction](upgrade-invalidates-payloads.md).
- **Fix.** A gateway copies those keys from the other one at its start and after a gap.
- **Remains.** A restart of all gateways together forgets them, which equals a `q` that has never had a fraction. A live message before the copy is still invalid.
- **Cost.** One key per such row in a full copy.
- **Tests.** `test_integer_reactive_power_is_no_quality[True]` and `HoldScenarioTest.RestartedGatewayKnowsThatAKeyIsNoQuality`. Both fail without the fix.
