# A sentinel value on an open branch makes zones suspect

**Found by** a tester, as a lead of estimator2. **Open.**

**How it shows.** A power sensor on an open tie delivers 2147483647 W. Its feeder is suspect, although all states are right.

**Cause.** `shows_flow` in `report/energization.cpp` takes any reading above the charging power as evidence that the branch is closed.

**Not tried.** Ignoring a reading that the branch could not carry. With a limit of three times the capacity, a rating that is too low would hide a tie that is really closed, which is worse than this false flag.

**Test.** `test_sentinel_on_an_open_branch_makes_no_zone_suspect` in `test_ambiguous_faults.py`, an expected failure.
