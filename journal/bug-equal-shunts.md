# Two equal shunts with one wrong status rejected good flows

**Found by** a tester, as a lead of estimator2. **Open.**

**How it showed.** One of two capacitors of 1 Mvar at one bus is off, and both are reported on. The three good flow sensors above them were rejected, and the shunts were published with 1.43 Mvar together.

**Cause.** Each row is tested as if all others were right. So one sweep rejected both shunts for the same error, and their sum contradicted the flows again.

**Tried and undone** (79471c8). Shunts that one sweep rejected together got the squared difference of their two statuses as a further variance, until the next sweep. Their sum was then right, and the field benchmark was unchanged.
But a tester (connectors7-1) showed that it also blurred shunts that the readings can tell apart. Of 1 and 0.67 Mvar at one bus, with the larger off, both had about 40% at 11 of 11 buses, against one wrong case before.
In random feeders, cases with a wrong power rose from 375 to 427. That is worse than the bug.

**Open.** The readings cannot tell which of two equal shunts is off, so choosing one would be wrong in half of the cases. A fix needs a joint test of the shunts that no sensor separates, and should withhold their single powers.

**Tests.** In `test_ambiguous_faults.py`, case `2-1` of `test_equal_shunts_with_wrong_statuses_reject_no_good_sensor` and `test_equal_shunts_with_one_wrong_status_get_no_impossible_power` are expected failures.
`test_tripped_shunt_beside_a_smaller_one_has_no_power` fails with the undone change.
