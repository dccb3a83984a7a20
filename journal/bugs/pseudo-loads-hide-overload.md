# Pseudo loads hide a measured overload

**Found by** black-box testing. 0.2.0 has it too. **Fixed** for radial branches inside a feeder and at its head.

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

A black-box test then found three regressions: a [hidden transfer](widening-hides-transfer.md), which is fixed, a [rejected transformer sensor](widening-rejects-transformer-sensor.md) and a [false overload](widening-ignores-voltages.md).
The fix, 98b5b783, stays because the old bug was worse. It needed no fault and hid 88 overloads of 300, while the two open regressions need a sensor with a gain of 2 or more.

**Left.** An [ammeter's overload](ammeter-overload-above-pseudo-loads.md), and an export where the injections sum to an import. A flow in a loop, or with another feeder beyond it, is not the sum of the feeder's injections. A coordinator would have to widen rows that its children have already eliminated. Two strict expected failures show that.

**Tests.** `test_pseudo_loads_do_not_outvote_a_measured_flow` and `test_measured_overload_stands_against_the_pseudo_loads_of_any_zone` fail without the fix, and `test_errors_that_widen_pseudo_loads_raise_their_learned_tolerance` without the scores.

## Second reading of the checker

The old check was wrong, because the manual documents the wider variance. The new one was **weaker** than needed: any contradicted flow excused a widening, also one that widens nothing.
These are the smallest planted factors that it reports, of 1.5, 3, 5, 10, 30, 100 and 10,000, on the variances of at least 90 of 99 pseudo loads:

| Case | As read | Now |
|---|---|---|
| Loads at 1 or 1.2 times their pseudo values | 1.5 | 1.5 |
| At 2.5 times, on top of the documented widening | 10; on Q alone, 100 | The same |
| One flow of 30 MW in that feeder of 3 MW | 10,000 | 1.5 |
| A high flow that the flow above refutes | 100 | 100 |
| Loads at 0.4 times | 30 | 30 |

A flow now counts only if it is above the estimate, and its error is below four times the sum of the feeder's powers. In 200 random feeders with wrong flows, of which 85 had accepted widenings, that refused none of them.
`test_checker_reports_pseudo_loads_that_widen_for_a_flow_that_cannot_widen_them` plants a factor of 2 beside a flow of 0 and an absurd one. Both passed the checker before. The original test now plants 1.5 and 10 instead of 2 and 20.

The last two rows **remain weaker** than the old check, which refused every widening. The checker has no tree of the feeder, so it cannot tell which flow refutes another, or whether a smaller injection raises a flow.
