# Repeating a rollback after an error undid it

Found by black-box testing.

## Symptom

If the reply was lost, the second `roll_back_model()` activated the model that the first had replaced, although the exception says that a write is
safe to repeat.

## Cause

Each call chose its target from the current list, and had a new `request_id`.

## Fix

A client remembers the ID of a rollback without a reply, and the method takes one. If the list has that ID, the call returns that activation. The
remembered ID counts only while it is the newest activation, so a later, intended rollback is not swallowed.

The commands first only named, in their error, the `--to` with which to repeat them. That is a warning, and an interrupted command prints
none. They now write the ID to a file beside the cluster file before the request, and delete it after the reply. If that directory is read-only,
the error still gives the `--to`. Refusing a second rollback without `--to` was rejected, because the manual says that it undoes the first.

## Test

`tests/system/cluster/test_client_failures.py`, `test_repeated_rollback_after_a_lost_reply_does_not_undo_it` and
`test_repeated_rollback_command_does_not_undo_it`.
