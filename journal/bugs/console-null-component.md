# One accepted change broke every console

Found by black-box testing.

## Symptom

After a change with `"transformer": null`, no tab opened and the map had no values, also after a reload.

## Cause

The log has each update as it was sent, and the console flattened the null into its list of elements.

## Fix

`normalizeChange` converts each change once, when the log is read. It stays although the cluster now normalizes new changes, because stored ones keep
their bytes. The replayer and the switch reconciler read the log with the cluster's own parser, and were right.

## Test

`tests/system/console/test_switch_states.py`, `test_logged_null_component_is_displayed`.
