# A backfed open conductor was 0.5 pu off without a suspect zone

**Found by** the [review of the estimator per phase](../phases-review.md), as K33.

**How it showed.** One conductor of a line was open, with only load meters beyond it. Delta loads held it at 0.43 to 0.6 pu. The estimate was about 1.05 pu, with a sigma below 0.001 pu.

**Cause.** The table scored each leg by itself, and only a reading of 0 supported an outage. A low power was no evidence, since load levels vary. The evidence is in the ratio of one load's legs, which the load level does not change.

**Fix.** The two legs at an open conductor divide the voltage of the third. Their voltages add up to between 1 and 2/√3 of it, and their powers to at most that. Each must also be below 0.7 of the third, the limit for an open conductor's voltage, so one channel that reads 0 does not qualify. The deficit must be 4 σ.
With supply, that pattern needs one sensor fault, so it supports the outage by the inverse fault odds. Any reading beyond the branch can still refute the outage.

| Cases | Before | After |
|---|---|---|
| Open phases that mislead, with a tenth of the voltmeters: seeds 0 to 29 | 9 | 1 |
| The same, seeds 100 to 159, first run after the fix was written | 16 | 3 |

The four that remain are not backfed: one load to ground reads 0, and the opening is a listed cause at 0.002 to 0.003. That is the table's limit for one or two metered loads.

**Cost,** with the [fix of K34](joint-in-all-wires.md). The preset at `--scale 0.1` ran for three snapshots with seeds 11 to 34. The 6 seeds without field conditions have no suspect zone, as before. In the 18 with them, the mean suspect share rose from 1.2 to 1.5%. Sixteen runs of four imported feeders did not change.

**Not covered.** Loads with a single leg between phases, and meters that deliver only a total.

**Test.** `test_open_phase_above_load_meters_misleads_nobody`.
