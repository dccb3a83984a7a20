# A faulty busbar sensor named a healthy tap

## Symptom

A black-box test let the only 20 kV voltage sensor of a substation read 4% high. In 48 of 100 snapshots, `rejected_states` had the transformer.

## Cause

A reading counted as confirmed if the other rows predicted it to within half of the tap's error. A rejected tap keeps a standard deviation of about 0.7 of its error.
With the weak evidence of the lines' charging power, it met that limit itself.

## Fix

From two steps on, the limit is a quarter of the error, so the other readings must show the error at 4 σ. At one step it is still a half.
The [doubt of a lone reading](lone-meter-taken-for-tap.md) alone reduced the count from 30 to 7 of 60 snapshots, and this limit to 0.

## Test

`tests/system/test_lone_voltage_faults.py`, `test_faulty_busbar_sensor_names_no_tap`.

## Cost

None was measured: of 39 real errors of a substation's tap, sparse metering names 33 and dense metering 39, as before.
