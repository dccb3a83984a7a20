# The Python client multiplied its timeout

Found by black-box testing.

## Symptom

With the cluster down and a timeout of 2 s, eight threads failed after 2, 4, ... 16 s.

## Cause

Each thread read the areas in turn, under one lock.

## Fix

One background thread reads them. A request waits at most 200 ms for the first answer, and never for a later one.

## Test

`tests/system/cluster/test_client_failures.py`, `test_no_request_waits_for_a_read_of_the_areas_that_hangs`.
