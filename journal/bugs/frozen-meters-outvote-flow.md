# Frozen meters outvoted a good flow sensor

## Symptom

A black-box test froze the 30 meters of a 400 V grid and raised its load by half. The loading was 0.75 ± 0.005 for 1.17, and a bus 10 σ off.

## Cause

The meters counted as 30 independent witnesses, also after the calibration had found them frozen.

## Fix

One snapshot cannot tell a frozen stream from a faulty flow sensor. So the rejection stands, and the error bars beyond the flow cover it, unless a flow further up refutes it. Voltage readings there do not, since they freeze with the same stream.
Once the calibration has found an injection frozen, the pass takes it as a held value, with the common error of those.

## Test

`tests/system/test_unreported_events.py`, `test_failed_meters_do_not_outvote_the_flow_above_them[True]`.

## Cost

A faulty flow sensor that no other flow checks widens the error bars beyond it until the calibration lists it.
