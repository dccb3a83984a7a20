# A flow sensor on a bypassed branch was read as a voltage

## Symptom

A black-box test closed a link across a measured line. The network was published at 0.10 pu for 1.005, not suspect. Release 0.1.0 was right.

## Cause

A branch with both ends at one bus has no current variable, so its sensor's row had only the voltage term. The partition files observations by their last term, and so took P and Q for a magnitude and an angle.

## Fix

The bus of such a row stays in the trunk, where any row is linearized by its kind. Only `--keep-bad-data` gives it weight: the branch has no row that would carry its tolerances.

The first fix left the row out in every mode. That failed power-grid-model's case `dummy-test-line-into-itself-minimal`, in which the charging power measures the voltage.

## Test

`tests/system/test_unusual_readings.py`, `test_sensor_on_a_branch_with_both_ends_at_one_bus_is_no_voltage_reading`, and that case in `test_pgm_validation.py`.

## Cost

None.
