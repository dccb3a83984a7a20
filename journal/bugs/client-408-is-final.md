# The clients took one gateway's 408 as a refusal

Found by black-box testing.

## Symptom

A request that a slow link or a paused gateway had timed out raised `RequestError`, although the other gateway would have answered.

## Cause

The Python client and the commands repeated only 429 and 5xx. The console was right.

## Fix

Both repeat 408 too.

## Test

`tests/system/cluster/test_client_failures.py`, `test_timeout_status_of_one_gateway_is_not_final`.
