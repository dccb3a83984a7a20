# The meter of a real overload was rejected

## Symptom

A black-box test loaded a transformer to 140%. The prior alone rejected the meter, so the bus was 0.11 pu off and the overload invisible.

## Cause

The limit of the prior odds applied only below the capacity, that is, only without an overload. Where it applied, odds of 0.5 made the error bars too wide for any alarm.

## Fix

The odds are at most 0.05 up to twice the capacity, and 0.75 up to three times. A reading above 20 times its specified power is no evidence of an overload.

| Limit, up to this multiple of the capacity | RMS error with sparse metering, 1e-3 pu | Misleading values of 284,000 |
|---|---|---|
| 0.5, 1 (before) | 3.96 | 30 |
| 0.5, 3 | 3.98 | 30 |
| 0.05, 3 | 4.21 | 60 |
| 0.05, 2; 0.5, 3 | 4.05 | 60 |
| The same, only below 20 times the specified power | 3.98 | 30 |

With 0.5 as the higher limit, a thousandfold reading could stay in a stalemate with the one flow that saw it, at odds of 0.72. That happened in 1 of 24 snapshots of 40,000 buses, before and after the change. The limit became 0.75.

## Test

`tests/system/test_unreported_events.py`, `test_meter_of_a_real_overload_stands`.

## Cost

A lone meter that is faulty by such an amount is believed, with a standard deviation of 0.22 of its distance from the prior. That margin [suppressed the overload's alarm](metered-overload-raises-no-alarm.md).
