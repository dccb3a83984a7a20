# The Python client took a NumPy integer for a path

Found by black-box testing.

## Symptom

`compare_model(np.int64(1))` raised `TypeError`. A version from a DataFrame has that type.

## Cause

Only `int` counted as a version.

## Fix

`np.integer` counts too. No other parameter is told apart by its type. Cost: none.

## Test

`tests/system/cluster/test_client_failures.py`, `test_model_version_may_be_a_numpy_integer`.
