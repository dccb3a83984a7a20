# An export of only skipped snapshots failed

Found by black-box testing.

## Symptom

A periodic export had no rows, and exit code 2, for an interval inside an outage.

## Cause

The columns came from the range's first estimate.

## Fix

Without one, they come from the latest estimate, so that every file of a series has the same columns. A cluster that has never published still gives
an error.

## Test

`tests/system/cluster/test_client_failures.py`, `test_export_lists_a_range_of_only_skipped_snapshots`.
