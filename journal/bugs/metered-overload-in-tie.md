# A large overload, or one in a tie, raised no alarm if only meters showed it

**Known** as the rest of [the meters' fault probabilities](many-meters-hide-overload.md).

**How it showed.** From 2.6 times a transformer's rating, its loading was not published. At 3.2 times, it was significant in 13 of 20 snapshots, and in all with 0.2.0.
A tie, the heads and lines of both tied feeders and their substation's transformer had a loading of about 1.25 ± 0.16.

**Causes.**

1. Above twice the capacity, a meter had prior odds of 0.75. That put its bus's sigma above the limit. Above three times, the prior alone rejected it.
2. Only a feeder was solved a second time. It knows neither the flow of its tie nor the meters of its neighbors.

**Fix.** The odds are at most 0.05 up to five times the capacity, which replaces two limits by one. A meter with a large fault term is sent up beside its feeder's factor anyway.
So each higher level solves its problem once more without those terms, and sends the result down with its branches' currents. A feeder takes it as the prior of its border flows, and linearizes at those flows.
With those odds alone, four faulty meters at four times the capacity made the first sweep diverge, and `test_inconsistent_readings_do_not_affect_the_rest_of_the_feeder` failed. So a zone starts from the prior of a reading above twice the capacity.
A black-box test then showed that a group without such a meter of its own skipped its second solution, and so missed the overload of its head. It now also runs if the level above has halved the variance of a border flow.
`test_overload_that_a_meter_of_another_group_in_the_area_shows_is_significant` covers that.
The same test missed an alarm at 128% in a tied feeder, whose second solution doubled the sigma of the tie. That factor, a guard against counting rows twice, no longer applies to such a flow.
So a sigma there can be up to √2 times too small, but is still at least 1/4.5 of the overload. `test_small_overload_that_a_meter_of_a_tied_feeder_shows_is_significant` fails without that.

| 100 sparsely metered networks of 8,000 buses under `field`, from seed 61000 | Before | Limit of 3 | Limit of 5 |
|---|---|---|---|
| RMS error, 1e-3 pu | 3.94 | 3.96 | 3.97 |
| Misleading values | 59 | 59 | 59 |
| Significant overloads | 14 | 14 | 15 |
| Buses withheld for their sigma | 5 | 14 | 14 |

With dense metering, none of these changes. In 1,000 random networks with ratings near their currents, 595 loadings have another sigma. Of those, 14 leave their 95% interval, against 15, and none is over 6 σ off.

| Option, not built | Why not |
|---|---|
| A second factor from each feeder | Every feeder with a tie would be solved twice, and the format would change |
| No upper limit | A meter with a tenfold gain would raise an alarm at any load |

**Cost.** The table, and one more elimination in a level with a high, unchecked meter. A faulty lone meter that reads three to five times the capacity now raises an alarm.

**Left.** Above five times the capacity, the prior rejects the meter. An area sends no meter up, so a tie between areas keeps its wide sigma.
So does a weak tie between two substations in the test above. The meter's fault probability ends at 0.077 instead of 0.048 there, and the second solution keeps that difference.

**Tests.** In `test_metered_overload.py`, the threefold and fourfold overloads and the six of the tied feeders fail without the fix.
