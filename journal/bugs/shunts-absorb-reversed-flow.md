# Two capacitors absorbed a reversed Q reading

**Found by** black-box testing. A regression of [42422ba](equal-shunts.md); no release has it.

**How it showed.** The only flow sensor above two capacitors has the wrong sign of Q. It was kept, the capacitors were published as reactors, and no zone was suspect.

**Cause.** `doubt_shunts` freed the powers of the contradicted shunts for an error of any size. The flag counted only powers between the two statuses.

**Fix.** The shunts are put in doubt only if some combination of their statuses explains the error to within 10%. A sensor's fault can still match one by chance, as when its Q is 0.
So the flag now counts each shunt whose power does not fit its estimated status.

| Random feeders with 2 to 6 shunts | Before 42422ba | With it | Only the combination | Fix |
|---|---|---|---|---|
| 200 with a reversed Q: the sensor is rejected | 143 | 97 | 140 | 140 |
| A shunt's power is wrong, and no zone is suspect | 17 | 59 | 20 | 18 |
| 200 with a Q of 0: the sensor is rejected | 107 | 76 | 84 | 84 |
| A shunt's power is wrong, and no zone is suspect | 37 | 39 | 34 | 16 |
| 400 with several wrong statuses: a good sensor is rejected | 82 | 20 | 26 | 26 |
| A shunt's power is wrong, and no zone is suspect | 311 | 130 | 135 | 113 |
| A zone is suspect | 12 | 109 | 107 | 212 |

**Cost.** Several shunts that all have a wrong status, and that no sensor separates, now make their zone suspect although their powers are right. None of 200 feeders without a fault is suspect.

**Tests.** `test_reversed_reactive_flow_is_rejected_above_two_capacitors` and `test_zero_reactive_flow_disconnects_no_capacitor_without_a_flag`.
