# Findings showed the present while paused

Found by black-box testing.

## Symptom

The manual and the banner name only Alarms and Cluster as showing the present. Without estimates, Findings also missed a rollback.

## Cause

It always read the newest calibration, and reloaded only when an estimate had advanced the log.

## Fix

It reads the findings of the listed topology version, which is the paused snapshot's, or the newest of the polled log.

## Test

`tests/system/console/test_switch_states.py`, `test_findings_follow_the_paused_snapshot_and_give_a_tap_as_an_offset`.
