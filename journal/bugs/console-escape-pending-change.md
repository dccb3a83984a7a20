# Escape closed the dialog of a pending change

Found by black-box testing.

## Symptom

A failure was then shown nowhere, and a repetition had a new `request_id`.

## Cause

Only the buttons were disabled.

## Fix

The dialog opens again if it is closed while its request is pending. Preventing the `cancel` event is not enough, because a browser may ignore that
on a repeated Escape. Reusing the `request_id` in a later dialog was rejected: after another desk's change, the cluster would answer from the log and
apply nothing.

## Test

`tests/system/console/test_switch_states.py`, `test_escape_does_not_close_the_dialog_of_a_pending_change`.
