# "Active alarms: None" with 24 active

Found by black-box testing.

## Symptom

The pointer entered the tab while it had no list. The list then arrived, and stayed empty.

## Cause

The layout was frozen at the pointer's entry, also when there was no list yet.

## Fix

`useFrozenRows` freezes the first layout that has a row. A section that is empty only in the frozen layout says how many alarms it does not show yet,
and an empty one of an outdated list says "Unknown".

## Test

`tests/system/console/test_outdated_views.py`, `test_alarms_appear_under_a_pointer_that_entered_before_the_first_list`.
