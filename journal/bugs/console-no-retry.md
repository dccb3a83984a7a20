# A paused console never repeated a failed load

Found by black-box testing.

## Symptom

After an outage of 5 s, views said "Failed to fetch" for good.

## Cause

A load was repeated only for the next snapshot, which never comes while paused.

## Fix

`loadWithRetries` repeats every load that is still needed, except after a refusal.

## Test

`tests/system/console/test_outdated_views.py`, `test_failed_loads_are_repeated_while_paused`.
