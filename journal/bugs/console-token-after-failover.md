# An unrelated server got the token after a failover

Found by black-box testing.

## Symptom

A server on the port of the gateway that the console had moved to received the admin token.

## Cause

The identity check was omitted for the first attempt, which after a failover is not the page's gateway.

## Fix

Every other gateway is checked before each request. The page's own address had the same defect, and is checked after any request that got no reply;
the continuous long poll makes a stop of that gateway such a request. After a failover, each request costs one more round trip.

## Test

`tests/system/console/test_token_safety.py`, `test_server_that_replaces_the_gateway_in_use_receives_no_token`.
