# The command line read a zero-padded ID as octal

Found by black-box testing.

## Symptom

`export --bus 010` exported bus 8.

## Cause

CLI11 converts integers with `strtoll` and the base 0.

## Fix

`main` adds a transform that drops leading zeros to every integer option of every command, so a new option needs no thought.

## Test

`tests/system/cluster/test_client_failures.py`, `test_integer_with_leading_zeros_is_decimal`.
