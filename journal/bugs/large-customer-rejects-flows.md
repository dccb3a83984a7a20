# A large customer's meter or prior got good flow sensors rejected

**Found by** black-box testing, on a live cluster.

| Case | How it showed |
|---|---|
| 1 | A real load above twice the capacity: its meter and two flows were rejected, and no alarm was raised. [Starting from the prior](metered-overload-in-tie.md) had caused that |
| 2 | A meter that read 3 MW for 0.2 MW got two good flows rejected, and raised two false alarms |
| 3 | A real load of 25 times its specified power: its meter and three flows were rejected, and later listed as faulty |
| 4 | As case 2, but a whole substation was withheld or up to 0.07 pu off |

**Causes.**

1. The priors at a zone's borders come from the start sweep, which follows either the meter or its prior. They were at most a quarter of the capacity wide. So they confirmed that choice in the meter's zone, which then did not send the meter up, and contradicted the flows in the others.
2. Above 20 times the specified power and once the capacity, the odds had no limit. The prior alone made the fault certain.

**Fix.** A border's prior includes the largest squared distance between a meter beyond it and that meter's prior, if it exceeds the variance of a tie. Those odds are at most 4/3 up to five times the capacity, so any reading can confirm the meter.
With 0.75 there, a thousandfold reading beside another faulty meter was not rejected, and `test_no_thousandfold_load_beside_a_busbar_or_a_tie_is_kept` failed.

Two feeders with 10 or 100 buses, a customer that is specified at 0.1 or 0.5 MW and reads 1.8 to 8 MW, and four layouts of flow sensors:

| Of 96 cases each | 0.2.0 | Before | First part only | Fix |
|---|---|---|---|---|
| Good meter: no significant overload | 46 | 37 | 25 | 0 |
| Good meter: a good sensor is rejected | 67 | 52 | 40 | 0 |
| Good meter: a value is over 6 σ off and nothing is suspect | 27 | 15 | 6 | 0 |
| Faulty meter: a good sensor is rejected | 0 | 2 | 0 | 0 |

Starting from the reading again, without the wider priors, gave 5 in the last row.

**Cost.** In 100 sparsely metered networks of 8,000 buses under `field`, the RMS error rises from 3.97e-3 to 3.98e-3 pu, and the withheld buses from 14 to 27. The misleading and suspect ones do not change, nor do those figures with dense metering.

**Left.** Without any flow sensor, a reading above 20 times the specified power raises no alarm, though the error bars cover it. Below that, a faulty one raises a false alarm in 12 of 24 such cases, against 1 with 0.2.0.

**Tests.** 26 cases of `test_large_customer.py` fail without the fix.
