# The history of a removed bus was 404

Found by black-box testing.

## Symptom

It was, if the range started after the removal; otherwise the same snapshots were `absent`.

## Cause

Only the models from the start of the range were asked.

## Fix

If none of them has the bus, the earlier ones are asked before the answer is 404.

## Test

`tests/system/cluster/test_client_failures.py`, `test_history_of_a_removed_bus_is_absent`.
