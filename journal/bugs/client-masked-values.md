# The Python client sent masked values as measured

Found by black-box testing.

## Symptom

An empty cell of `numpy.genfromtxt(..., usemask=True)` arrived as -1 W.

## Cause

`np.asarray` drops the mask.

## Fix

A masked value becomes NaN, which is not delivered. A masked ID is an error.

## Test

`tests/system/cluster/test_client_failures.py`, `test_masked_values_are_not_delivered`.
