# Switching misread booleans and -128

Found by black-box testing.

## Symptom

`from_status: -128` showed an open transformer as closed, and `false` gave an empty or wrong cell.

## Cause

The API accepts booleans, and power-grid-model's -128 for "not given". The console tested for finite and for truthy numbers.

## Fix

`normalizeChange` drops what is not given and converts booleans. An ID of -128 is valid, and is kept.

## Test

`tests/system/console/test_switch_states.py`, `test_logged_booleans_and_absent_integers_are_read_as_the_cluster_reads_them`.
