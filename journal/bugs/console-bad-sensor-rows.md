# Bad-sensor rows moved, and a missing reading restarted "Since"

Found by black-box testing.

## Symptom

A sensor without a reading for one snapshot left the list, returned at its end, and had a new start time.

## Cause

"Not rejected" was taken for "accepted".

## Fix

A sensor keeps its position, and the rows keep their heights while the pointer is in the table. For each snapshot without a rejection, "Since" asks
the inputs whether the sensor delivered, once per bus and snapshot.

## Test

`tests/system/console/test_outdated_views.py`, `test_snapshot_without_a_reading_neither_moves_a_bad_sensor_nor_restarts_its_rejection`.
