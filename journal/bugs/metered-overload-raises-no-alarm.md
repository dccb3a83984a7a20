# An overload that one correct meter showed raised no alarm

**Found by** black-box testing. A 400 kVA transformer had one load with a 1% meter, and no flow sensor. Its published loading was right from 112% to 275%, but its sigma grew to 1.1, so no alarm was raised. 0.2.0 alarmed from 112%.

**Cause.** An injection's variance includes its fault probability times its squared distance from the prior. At odds of 0.05, four sigmas are 0.88 of that distance, and above twice the capacity the odds are higher.
0.2.0 has the same term, but had learned a `sensor_fault` of 2e-4 from too few sensors ([since fixed](chance-decides-tolerances.md)).

**Fix.** `report/metered_currents.cpp` limits the sigma of a radial branch's current, above half of its capacity, to the second moment of the sum of the injections beyond it, about the estimate. That sum omits one term: the largest that the *prior*
fault probability of a high reading adds. What other readings add to that probability stays, and so does the term of a low reading, which could hide an overload. Weights, voltages and their sigmas are unchanged.

| Option, not built | Why not |
|---|---|
| Learn a low `sensor_fault` again | A grid that really has faulty sensors would keep the bug |
| Lower limits of the odds | They also decide between a meter and a flow, and [cost accuracy](overload-meter-rejected.md) with sparse metering |
| Alarms from the probability of a violation | It needs a second stored value per branch, and changes the meaning of `significance_sigmas` |

**Test.** `tests/system/test_metered_overload.py`; four of its overloads fail without the fix. The reproduction script alarms from 112%.

**Cost.** A lone meter that wrongly shows a plausible overload raises an alarm, since nothing distinguishes it from a correct one. `alarm_benchmark --loading-limit 0.8 --snapshots 40` with seeds 7301 to 7303 raises 119 alarms
before and after, none false. The coverage of the loadings' 95% intervals stays at 95.8%. In 912 estimates of small grids with one faulty sensor each, two loadings are newly over 6 σ off, both behind a tenfold reading.
The first version applied the limit at every loading. That gave 11 such loadings in 1,616 estimates, and a coverage of 95.3%.

**Left.** A branch in a loop, and one that two feeders hold or that leads to another feeder, keeps the wide sigma. Parallel transformers and a head branch were [fixed later](many-meters-hide-overload.md).
The voltages behind such a meter keep their wide sigmas too. From about three times the capacity those exceed 0.05 pu, or the prior rejects the meter, and no loading is published.
