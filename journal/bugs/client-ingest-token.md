# The Python client could not send with an ingest token

Found by black-box testing.

## Symptom

With three or more gateways, every frame failed with 403.

## Cause

The client read `/v1/areas`, which that role may not, and passed on the error.

## Fix

The areas are only a hint, so a failure leaves the hint as it was. Letting the role read them was rejected, because the manual promises that it can
only send frames.

## Test

`tests/system/cluster/test_client_failures.py`, `test_ingest_token_sends_to_three_gateways`.
