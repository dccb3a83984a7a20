# Old values were live after the PC's clock was set back

Found by black-box testing.

## Symptom

During an outage, a step of -5 minutes turned "Service lost" into "Live".

## Cause

Elapsed time was measured with `Date.now()`.

## Fix

`performance.now()` alone would have the opposite defect, because it stops while some systems sleep. The local time is now that clock plus every
forward step of `Date.now()`. A forward step can only make a snapshot seem older, until the next reply corrects the offset.

## Test

`tests/system/console/test_outdated_views.py`, `test_clock_that_is_set_back_does_not_make_old_values_live`.
