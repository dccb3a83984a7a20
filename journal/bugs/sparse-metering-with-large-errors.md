# Error bars are too narrow with sparse metering and three times the usual errors

**Found** with the field benchmark. **Fixed in part.**

**How it shows.** In `field_conditions.py --scale 0.1 --networks 6 --snapshots 1 --first-seed 1400 --metering sparse --severity 3`, the 95% intervals cover 53%, and 3.3% of the values are misleading.

**Cause.** `ratio`, and mostly `instrument`, stay at their starting value of 0.003. A tolerance exceeds that only if it absorbs 16 degrees of freedom, which so few voltage sensors rarely give.
With both fixed at 0.009, three networks of 2,000 buses cover 99, 67 and 94% instead of 57, 23 and 81%.

**Tried.** With 1 degree of freedom instead of 16, coverage is 77%, and 0.37% of the values are misleading. The figures at severity 1 are unchanged.
That still misses 90%, and weakens the rule that keeps one wrong switch state from becoming a tolerance. Its effect on wrong switch states and on a cluster was not measured, so it was dropped.

**Fix.** The three tolerances of the equipment have 11 to 18 degrees of freedom together, and squared residuals of 2 to 7 times the expected ones. So those that lack the 16 are tested and raised together.
The sum must have over three effective terms, which one zone cannot give. In 40 such networks of 4,000 buses, from seed 1400:

| | Coverage | Misleading values | Suspect buses |
|---|---|---|---|
| Before | 59.9% | 2.1% | 6.3% |
| Raised at 3 σ, with over four effective terms | 84.7% | 0.41% | 3.8% |
| At 2 σ, with over three | 87.9% | 0.015% | 3.5% |
| The same, and again at any excess | 89.5% | 0 | 3.6% |
| The same, without the tolerances that have 16 degrees of freedom (the fix) | 88.4% | 0 | 3.6% |

In the fourth row, a small lasting excess of a well-measured tolerance could raise the others repeatedly.
A first version also raised a single tolerance. In a densely metered network of 2,000 buses, `impedance` then changed three times in 30 snapshots, and a late switching event was missed.

**Left.** A few instruments can have a large common error and small differences, and only differences give residuals. Such a network reads like one with the usual errors, and covers 70 to 80% or less.

**Test.** `test_intervals_cover_a_sparsely_metered_network_with_three_times_the_usual_errors` in `test_ambiguous_faults.py`, whose smallest network is an expected failure.
