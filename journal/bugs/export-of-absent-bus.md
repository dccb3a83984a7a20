# An export failed if one model lacked a selected bus

Found by black-box testing.

## Symptom

`export --from 0 --bus 4,5` wrote nothing after an activation had added bus 5.

## Cause

`allow_absent` exempts buses, so that a mistyped ID is an error.

## Fix

At the first 404, the export checks that some model has had each bus, and goes on with `allow_absent=all`. Changing the meaning of `true` was
rejected: a subscription to a mistyped bus would then yield empty tables for ever.

## Test

`tests/system/cluster/test_client_failures.py`, `test_export_has_each_bus_in_the_snapshots_whose_model_has_it`.
