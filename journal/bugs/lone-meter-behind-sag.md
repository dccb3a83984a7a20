# A lone meter behind a real sag was rejected, and the wrong value looked certain

## Symptom

Known from the benchmarks (K7), and shown by a black-box test: behind a bad joint, a bus was 0.048 pu off with a sigma of 0.0017.

## Cause

Only the model contradicted the meter, and the model's errors were Gaussian. After the rejection, the error bar forgot the other explanation.

## Fix

`report/alternatives.cpp` finds the largest subtree around such a sensor that has no confirming voltage reading, and raises its standard deviations to 1/4.5 of the error. The values stay.

| Option | Why not |
|---|---|
| A fault hypothesis for every line, inside the sweeps | A lone reading is judged by a coordinator, when the zone's lines are already eliminated |
| Marking the zone suspect | Every faulty sensor at the end of a line would mark 60 buses |

Buses that two feeders hold must have identical bits in both, so their zone is marked instead. The limit is listed with the weights, and the checker requires a contradicted reading for it.

## Test

`tests/system/test_unreported_events.py`, `test_error_bar_covers_a_sag_that_a_lone_meter_shows`.

## Cost

With the frozen meters' rule, the mean sigma under `field` grew by 3% (18 networks of 8,000 buses). A voltage more than 0.3 pu from the estimate is still taken as a sensor fault.
