# Widened priors withhold buses of a metered village

**Found by** the benchmark of [misleading-values](../misleading-values.md), K58. **Open.**

**How it shows.** In the first snapshots of 24 sparsely metered networks of 16,000 buses (seeds 1 to 24, `field`), 99.2% of the buses have a value.
Of the others, 3,051 are in zones without any reading, and are withheld as documented. Thirteen, all of seed 16, have `sigma_above_limit`, although their delivered load readings are good.

**Cause.** The priors of three silent loads of 7 to 10 kW in their zones have widened to standard deviations of 190 to 490 kW, and `widen_priors` never narrows one again.
The only faulty sensor of those zones is their only flow sensor, and it is not rejected.
Only the priors of the silent loads contradict it, by 0.74 MW, and priors prove no reading wrong. So the error bars must cover that any of those loads takes that power, and behind a small transformer they exceed the limit.
Narrowing the priors again would [let them outvote the flow](silent-meters-outvote-flow.md). It was not built.

**Tried.** A limit of 8 times the prior's mean for a widened standard deviation publishes all 13 buses, and one of 20 times publishes one. Both make three zones suspect instead.
And with the first, a good head flow is rejected if an unmetered load that is specified at 10 kW takes 1 MW. So the prior outvotes the reading, and the change was dropped.

**Test.** `test_village_with_good_meters_and_a_few_silent_ones_has_values` in `test_ambiguous_faults.py`, an expected failure.
