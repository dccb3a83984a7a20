# Commands exited with 0 although their output was not written

Found by black-box testing.

## Symptom

`gridse export --output -` on a full device wrote nothing and succeeded.

## Cause

The last buffer was flushed at the exit, unchecked. That held for every command, and `watch`, `replay` and `pmu` ignored their own flushes too.

## Fix

`main` and those three flush with one function that throws.

## Test

`tests/system/cluster/test_client_failures.py`, `test_commands_fail_if_standard_output_is_full`.
