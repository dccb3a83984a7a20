# A rejected shunt's power was published as a load's

## Symptom

Two black-box tests switched a capacitor without a report. The metered load at its bus was published with the capacitor's Q, 170 σ from its accepted reading.

## Cause

The pass absorbed the power in the shunt's row, but the result did not keep it. Readers took the shunt at its reported status, and gave the difference to the other appliances.

## Fix

The result lists a rejected shunt with the opposite status, and has the remaining power of each shunt's row (`shunt_errors`).
The status alone would not do: the row absorbs power while it is merely in doubt, and up to a tenth more or less than the nominal power once it is rejected.

## Test

`tests/system/test_unusual_readings.py`, `test_power_of_a_rejected_shunt_is_not_that_of_the_load_at_its_bus`.

## Cost

Two new stored columns, with about 10 bytes for a shunt whose row absorbs any power. Older results read as before.
