# A click acknowledged another alarm than the one read

Found by black-box testing.

## Symptom

After one failed poll, the list was replaced by "Not available" and returned scrolled to the top, under a pointer that had not moved.

## Cause

A failed poll discarded the resource's value, so the panel unmounted its tables. That was meant to keep old data from passing as current.

## Fix

`pollResource` keeps the last value beside the error, and each reader marks it as outdated. The alarms' mark is in the sticky footer, because a
notice above the list would move the rows itself.

## Test

`tests/system/console/test_outdated_views.py`, `test_failed_poll_keeps_the_alarm_under_the_pointer`.
