# A flow sensor on a bypassed branch was read as a voltage

## Symptom

A tester (reports-1) closed a link across a measured line. The network was published at 0.10 pu for 1.005, not suspect. Release 0.1.0 was right.

## Cause

A branch with both ends at one bus has no current variable, so its sensor's row had only the voltage term. The partition files observations by their last term, and so took P and Q for a magnitude and an angle.

## Fix

Such a sensor gets no row, like one on an open branch. The calibration and the reference omit it too.
The row could have measured the bus's voltage through the charging power. That was not built: the lateral smoother has no such row, and the information is negligible.

## Test

`tests/system/test_unusual_readings.py`, `test_sensor_on_a_branch_with_both_ends_at_one_bus_is_unused`.

## Cost

None.
