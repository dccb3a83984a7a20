# An audit would have called the estimates of release 0.2.0 mismatched

## Symptom

Foreseen in the review of the wrong estimates: their fixes change the bits, so an audit after the upgrade would recompute other results and report tampering.

## Cause

The stored inputs did not say which estimator had used them. Release 0.1.0 was recognized only by its missing tolerances.

## Fix

The inputs carry `estimator_version`. An audit or a list of weights under another version gives 409 and names the release, before it reads the calibration.
Keeping the old estimator for audits was rejected, since it would double the code.

## Test

`tests/system/cluster/test_release_fixture.py`, `test_audit_of_an_estimate_of_the_second_release_names_that_release`.

## Cost

Estimates of 0.2.0 cannot be audited after the upgrade. Two bytes per stored input.
