# An upgraded cluster kept the plans of 0.2.0, and their wrong answers

Found by black-box testing.

## Symptom

A bus was 0.9843 ± 0.0017 pu for 0.8885 and not suspect, where a new cluster flagged the same frame.

## Cause

[The fix of wrong taps](tap-many-steps-off.md) changed the plans, but only a model of 0.1.0 was compiled again, by a flag for
one property.

## Fix

Each topology record has the version of the compiler of its model, and any other than the current one makes the coordinators
compile and activate the file again. That also covers a restored backup. Cost: one activation at the first start. A file above
256 MiB must be activated by the operator, as after 0.1.0.

## Test

`test_model_of_the_second_release_is_compiled_again` in `tests/system/cluster/test_release_fixture.py`.
