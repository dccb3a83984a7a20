# A scenario's sensor status was ignored

Found by black-box testing.

## Symptom

A sensor with `"status": 0` in `--updates` still moved the estimate by 0.03 pu.

## Cause

A sensor's element was read only as a reading, for which `status` is an unknown key.

## Fix

It excludes or restores the sensor for that scenario, and an excluded sensor's reading is dropped, so `replay` does not send it. The output writer
had assumed the file's exclusions. A frame's `status` stays an ignored key: senders may use that name for a quality code in which 0 is good.

## Test

`tests/system/test_partial_sensors.py`, `test_scenario_excludes_and_restores_a_sensor`.
