# The priors of a dead stream outvoted good sensors

## Symptom

A black-box test stopped the meter stream of a 400 V grid whose loads differed from the rest of the feeder. Its transformer's flow was rejected, and a bus was 5 to 8 σ off.

## Cause

Only the prior of a load without any sensor could widen. The common error of the priors was only the sampling error of the feeder's level, about 3%, as if all sections behaved alike.

## Fix

Every prior without a reading can widen, so a silent sensor equals none. A section's level has a further standard deviation of 0.15.

With only those two changes, the buses became `unobservable`: each of 30 priors widened to the whole error of their sum. Priors that are contradicted together now share it.

## Test

`tests/system/test_unreported_events.py`, `test_failed_meters_do_not_outvote_the_flow_above_them[False]`.

## Cost

Wider error bars in sections without readings.
