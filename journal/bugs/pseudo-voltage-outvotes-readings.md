# A pseudo voltage outvoted measured readings

**Found by** the randomized test of [the alarms' exposure](../alarm-exposure.md), in 1 of 30,000 seeds.

**How it showed.** A pseudo voltage of 1 ± 0.02 pu at the end of a sagging feeder moved the estimate against a measured voltage and the meters, and cleared an alarm. In deeper sags that is common: see the table.

**Cause.** A pseudo value is never faulty, so it was never tested. Any measured reading that it contradicted lost instead.

**Fix.** A pseudo voltage or flow has no weight in a level's first sweep. It then gets its stated variance, plus its squared error if the other rows contradict it. Pseudo voltages are also tested by their mean error, and go up to the level that has a measured one.
The fault probability stays 0. The calibration fixes values by labelling them pseudo, and keeps the old rule through an option.

Two feeders with random metering, a measured busbar voltage, and pseudo voltages with sigmas of 0.005 to 0.02 pu, against a power flow. Each cell has the networks with a misleading value, and the rejected good sensors:

| Pseudo voltages | Before | Tested with their full weight | Fix |
|---|---|---|---|
| 300 sagging feeders, one at 1 pu | 119, 267 | 8, 0 | 8, 0 |
| The same, at every tenth bus | 173, 394 | 50, 178 | 32, 0 |
| The same, at every bus | 226, 416 | 194, 432 | 70, 11 |
| 100 with one that is right | 0, 0 | 0, 0 | 0, 0 |
| 100 with one that is right, and loads of three times their specified power | 0, 0 | 3, 0 | 3, 0 |

The first attempt tested each against all other rows, and pseudo values confirmed each other. Widening the loads' priors along with it gave 15 instead of 8 in the first row, and did not help the last.

**Cost.** The last row: wrong priors can now outvote a right pseudo voltage. A level with a pseudo observation takes at least two sweeps. Without a measured voltage, a zone or feeder uses at most 16 pseudo voltages.

**Left.** A pseudo value that the other rows cannot refute by 3 σ is believed, with the sigma that its sender states.

**Tests.** Twelve cases of `test_pseudo_observations.py` fail without the fix. `PseudoVoltageThatOverridesTheModelDoesNotClear` was an expected failure.
