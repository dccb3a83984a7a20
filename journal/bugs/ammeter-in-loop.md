# A correct ammeter in a loop removed or falsified values

## Symptom

A black-box test put a current magnitude on one of two parallel transformers. All nodes became `unobservable`, or a loading was half of the truth at 9 σ, or the ammeter was rejected.

## Cause

A magnitude is linear only along the current's direction. A branch outside the spanning tree starts without current, so the first sweep imposed the magnitude in an arbitrary direction. Good rows then seemed faulty, and their doubt persisted.

## Fix

A magnitude has no weight in the first sweep of each level. Its unused second component now carries the current across its direction, so its test knows the whole predicted current and its covariance.
The test compares magnitudes, and adds the variance of the linearization: the second-order term, and the chance that the current has the opposite sign. A zone that cannot know the direction leaves the row unchecked, which defers it.

A better start point for loops was considered. It cannot help where the loop closes in another zone.

## Test

`tests/system/test_unusual_readings.py`, `test_ammeter_on_a_parallel_transformer_does_no_harm`.

## Cost

A level with an ammeter takes at least two sweeps.
