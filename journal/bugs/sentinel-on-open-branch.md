# A sentinel value on an open branch makes zones suspect

**Found by** black-box testing.

**How it shows.** A power sensor on an open tie delivers 2147483647 W. Its feeder is suspect, although all states are right.

**Cause.** `shows_flow` in `report/energization.cpp` takes any reading above the charging power as evidence that the branch is closed.

**Fix.** A reading above 30 kA, which no rating exceeds, is ignored there. A limit of three times the capacity would let a rating that is too low hide a tie that is really closed.
So a smaller sentinel still gives the flag, such as this one from 42 kV on.

**Test.** `test_sentinel_on_an_open_branch_makes_no_zone_suspect` in `test_ambiguous_faults.py`.
