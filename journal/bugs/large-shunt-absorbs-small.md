# A large shunt absorbed the wrong status of a small one

**How it showed.** Of two capacitors with 0.1 and 1 Mvar, the smaller was off. They were published with 102 and 93% of their powers, in a zone that was not suspect.

**Cause.** The test of an injection keeps its prior odds if neither of its states explains the error, because a faulty sensor could then explain it. The large shunt so kept a standard deviation of a tenth of its power, which hid the small one's error.

**Fix.** If the readings contradict both statuses of a shunt, are nearer to the reported one, and favor the opposite status of another shunt, the first loses its fault variance for that pass (`confirm_large_shunts`). The next sweep tests the other.

**Not chosen.** Scaling the odds in each sweep: the variance returns as soon as the small shunt is rejected (reasoning). Marking the zone suspect: the readings decide this case.

**Test.** `test_tripped_shunt_beside_a_much_larger_one_has_no_power`, with ratios from 3 to 30 at one bus and at two.
