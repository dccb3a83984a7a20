# A removed token did not sign out a tab

Found by black-box testing.

## Symptom

The tab kept the network, the last values and the token, and polled with it.

## Cause

Only the first session request looked at 401 and 403.

## Fix

Each one does. The token is deleted, the form replaces the views, and no request is sent without a token.

## Test

`tests/system/console/test_token_safety.py`, `test_removed_token_signs_out_an_open_tab`.
