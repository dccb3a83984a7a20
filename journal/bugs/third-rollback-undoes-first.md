# A rollback command that was repeated twice undid itself

Found by black-box testing.

## Symptom

Two attempts got 503 while both coordinators were paused. The first was applied when they resumed, and the third activated the
bad model again.

## Cause

Each attempt of the [earlier fix](repeated-model-rollback.md) drew a new `request_id` and overwrote the pending one.

## Fix

The file keeps one ID per target, and an attempt with the same default target repeats that ID. An attempt with `--to` gets a new
ID and is not recorded: it cannot undo itself, and an old ID could be answered from the log although another model has become
active since. Cost: none.

## Test

`tests/system/cluster/test_client_failures.py`, `test_third_rollback_command_does_not_undo_the_first`.
