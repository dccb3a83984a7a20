# Repeating a rollback after an error undid it

Found by two testers, as a lead in connectors and inputs.

## Symptom

If the reply was lost, the second `roll_back_model()` activated the model that the first had replaced, although the exception says that a write is
safe to repeat.

## Cause

Each call chose its target from the current list, and had a new `request_id`.

## Fix

A client remembers the ID of a rollback without a reply, and the method takes one. If the list has that ID, the call returns that activation. The
remembered ID counts only while it is the newest activation, so a later, intended rollback is not swallowed. `gridse model rollback` and `gridse
calibration rollback` have no memory, so their error gives the `--to` with which to repeat them.

## Test

`tests/system/cluster/test_client_failures.py`, `test_repeated_rollback_after_a_lost_reply_does_not_undo_it` and
`test_rollback_command_with_an_unknown_result_says_how_to_repeat_it`.
