# Validation counted values that a sensor cannot deliver

Found by black-box testing.

## Symptom

An ammeter counted as a phasor, a wattmeter as P and Q, and one with `i_sigma` "inf" as delivering, so undetermined nodes were not listed.

## Cause

A sensor with one of its two sigmas counted as having none, and got both parts with a typical sigma.

## Fix

A sensor delivers the parts for which the file has a value, else a sigma. Only one without any sigma gets the typical one.

## Test

`tests/system/test_partial_sensors.py`, `test_validate_lists_the_nodes_that_a_partial_sensor_leaves_undetermined`.
