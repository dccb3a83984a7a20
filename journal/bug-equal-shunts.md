# Two equal shunts with one wrong status rejected good flows

**Found by** a tester, as a lead of estimator2. **Fixed in part.**

**How it showed.** One of two capacitors of 1 Mvar at one bus is off, and both are reported on. The three good flow sensors above them were rejected, and the shunts were published with 1.43 Mvar together.

**Cause.** Each row is tested as if all others were right. So one sweep rejected both shunts for the same error, and their sum contradicted the flows again.

**Fix.** Shunts that one sweep rejects together get the squared difference of their two statuses as a further variance, until the next sweep tests them.

**Cost.** None in `field_conditions.py --scale 0.1 --networks 6 --snapshots 1 --first-seed 1400 --metering dense sparse --severity 1 3`, whose accuracy figures are unchanged.

**Open.** The sum is now right, but each shunt is published at half its power, and no zone is suspect. The readings cannot tell which is off, so choosing one would be wrong in half of the cases. Withholding both powers was not built.

**Tests.** In `test_ambiguous_faults.py`: `test_equal_shunts_with_wrong_statuses_reject_no_good_sensor`, whose case `2-1` fails without the fix, and the expected failure `test_equal_shunts_with_one_wrong_status_get_no_impossible_power`.
