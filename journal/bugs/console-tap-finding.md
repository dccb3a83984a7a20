# A wrong-tap finding showed false positions

Found by black-box testing.

## Symptom

A tap at 0 that was reported at -1 read "0 reported, 1 estimated".

## Cause

For a tap, the API gives 0 and an offset. The console printed them like the values of any other kind.

## Fix

It prints the offset, with the function that the list of rejected states uses.

## Test

`tests/system/console/test_switch_states.py`, `test_findings_follow_the_paused_snapshot_and_give_a_tap_as_an_offset`.
