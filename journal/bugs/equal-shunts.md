# Two equal shunts with one wrong status rejected good flows

**Found by** black-box testing.

**How it showed.** One of two capacitors of 1 Mvar at one bus is off, and both are reported on. The three good flow sensors above them were rejected, and the shunts were published with 1.43 Mvar together.

**Cause.** Each row is tested as if all others were right. So one sweep rejected both shunts for the same error, and their sum contradicted the flows again.

**Tried and undone** (79471c8). Shunts that one sweep rejected together got the squared difference of their two statuses as a further variance, until the next sweep. Their sum was then right, and the field benchmark was unchanged.
But a black-box test showed that it also blurred shunts that the readings can tell apart. Of 1 and 0.67 Mvar at one bus, with the larger off, both had about 40% at 11 of 11 buses, against one wrong case before.
In random feeders, cases with a wrong power rose from 375 to 427. That is worse than the bug.

**Fix.** The same cause rejected good flows whenever several shunts were wrong, since none of them explained the error alone. `doubt_shunts` now puts all contradicted shunts in doubt before any reading is tested,
unless exactly one explains the error. The next sweep decides those that a sensor separates. The others share the error, and since a shunt's power has no error bar, their zones are suspect.
Choosing one of two equal shunts would be wrong in half of the cases.

| 600 random feeders with 2 to 6 shunts, of which 1 to all are wrong | 0.2.0 | Before | Doubt only for equal shunts at one bus, and the flag | Fix |
|---|---|---|---|---|
| A good sensor is rejected | 162 | 185 | 184 | 5 |
| The sum of the shunts' powers is wrong | 526 | 267 | 263 | 38 |
| A shunt's power is wrong | 529 | 355 | 356 | 304 |
| The same, and no zone is suspect | 397 | 282 | 169 | 27 |
| A zone is suspect | 134 | 76 | 228 | 293 |
| A voltage is 6 σ off, and no zone is suspect | 1 | 3 | 2 | 0 |

**Cost.** One of those feeders had right powers and is now suspect, and another no longer names its shunt. The reproduction cases have 1 and 0 wrong powers, as before.

**Left.** A shunt's fault probability gives it a standard deviation of a tenth of its power, which absorbs the error of a much smaller one.
`test_tripped_shunt_beside_a_much_larger_one_has_no_power` is an expected failure.

**Tests.** The three `test_equal_shunts_*` in `test_ambiguous_faults.py`.
`test_tripped_shunt_beside_a_smaller_one_has_no_power` fails with the undone change.

**Later.** [What was left is fixed](large-shunt-absorbs-small.md).
