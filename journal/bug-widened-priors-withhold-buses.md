# Widened priors withhold buses of a metered village

**Found by** the benchmark of [misleading-values](misleading-values.md), K58. **Open.**

**How it shows.** In the first snapshots of 24 sparsely metered networks of 16,000 buses (seeds 1 to 24, `field`), 99.2% of the buses have a value.
Of the others, 3,051 are in zones without any reading, and are withheld as documented. Thirteen, all of seed 16, have `sigma_above_limit`, although their delivered load readings are good.

**Cause.** The priors of three silent loads of 7 to 10 kW in their zones have widened to standard deviations of 190 to 490 kW, and `widen_priors` never narrows one again.
Which reading contradicted them was not traced, and no fix was tried.

**Test.** `test_village_with_good_meters_and_a_few_silent_ones_has_values` in `test_ambiguous_faults.py`, an expected failure.
