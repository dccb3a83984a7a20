# Error bars are too narrow with sparse metering and three times the usual errors

**Found by** a developer, with the field benchmark. **Open.**

**How it shows.** In `field_conditions.py --scale 0.1 --networks 6 --snapshots 1 --first-seed 1400 --metering sparse --severity 3`, the 95% intervals cover 53%, and 3.3% of the values are misleading.

**Cause.** `ratio`, and mostly `instrument`, stay at their starting value of 0.003. A tolerance exceeds that only if it absorbs 16 degrees of freedom, which so few voltage sensors rarely give.
With both fixed at 0.009, three networks of 2,000 buses cover 99, 67 and 94% instead of 57, 23 and 81%.

**Tried.** With 1 degree of freedom instead of 16, coverage is 77%, and 0.37% of the values are misleading. The figures at severity 1 are unchanged.
That still misses 90%, and weakens the rule that keeps one wrong switch state from becoming a tolerance. Its effect on wrong switch states and on a cluster was not measured, so it was dropped.

**Test.** `test_intervals_cover_a_sparsely_metered_network_with_three_times_the_usual_errors` in `test_ambiguous_faults.py`, an expected failure.
