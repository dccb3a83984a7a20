# Pseudo loads hide a measured overload

**Found** by a tester, estimator4-3. 0.2.0 has it too. **Fixed** for radial branches inside a feeder and at its head.

**How it showed.** A good head sensor measured a loading of 1.33, and the loads had pseudo values. The sensor was rejected, and 0.61 was published without an alarm or a suspect zone.

**Cause.** Only the prior of an injection without a reading widens. A pseudo injection neither widened nor could be faulty.

**Fix.** `widen_pseudo_injections` compares each flow with the injections beyond it on the feeder's tree, before any sweep. If the flow is 3 σ higher, the pseudo injections share its squared error.
The sweeps then test the flow as before, and only real readings can reject it. The checker accepts that variance if it is at most four times the squared sum of the errors.

| Of 300 random substations with pseudo loads | Before | After |
|---|---|---|
| One feeder at 2 to 2.6 times its pseudo values: a loading above 1.15 is published below 1, or not at all | 88 | 0 |
| The same: a good sensor is rejected | 104 | 0 |
| One flow sensor with a gain of -1, 0, 0.5, 2, 3 or 10: a false overload | 1 | 24 |
| Either: a voltage over 6 σ and 0.005 pu off, and not suspect | 0 | 0 |

In eight networks of 4,000 buses with forecasts and held values, half of them at three times the severity, the RMS error fell by 1 to 4%, the coverage rose by 0.3 to 1.5 points, and about 30% fewer good sensors were rejected. Without pseudo values nothing changes.

| Attempt | Why it failed |
|---|---|
| Widening in the sweeps, like a prior | The same sweep put the flow in doubt, and the estimate stayed halfway: 1.9 MW for a true 2.7. Nor does a zone see a flow of another |
| Widening without scores | The learner no longer saw the largest errors, and `common_load` fell from 0.04 to 0. At three times the severity, up to twice as many buses were suspect. Each widened flow now counts as an error of 4 σ |

**Cost.** The false overloads above. A lone sensor that reads twice too high and loads that have doubled give the same readings.
With widened loads, one pass missed the checker's limit for a magnitude in 4 of 69 estimates, against none.

**Left.** A flow in a loop, or with another feeder beyond it, is not the sum of the feeder's injections. A coordinator would have to widen rows that its children have already eliminated. Two strict expected failures show that.

**Tests.** `test_pseudo_loads_do_not_outvote_a_measured_flow` and `test_measured_overload_stands_against_the_pseudo_loads_of_any_zone` fail without the fix, and `test_errors_that_widen_pseudo_loads_raise_their_learned_tolerance` without the scores.
