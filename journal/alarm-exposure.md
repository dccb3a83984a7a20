# Evidence of a recovery

## Problem

A normal value is no evidence of a recovery if it comes from priors or pseudo values that have replaced the readings of the violation. Five rounds of black-box tests broke five sets of rules for that:
a doubled standard deviation, the status `inferred`, shares of substitutes, a bound on a spanning tree, and a hash of the topology. Each was a proxy for how much a value depends on what is not measured.

## Options

| Option | Verdict |
|---|---|
| Estimate again from the measured readings alone | By reasoning: one unmetered load of 1 kW leaves no determined flow |
| Assume that lost readings keep their last values | By reasoning: exact, but an alarm would have to store them, beyond the size of an etcd request |
| A second covariance in the workers | By reasoning: a new result format, and time inside the deadline for every feeder |
| The sum of each element's absolute sensitivities | By reasoning: quadratic in the feeder's size |
| **Propagate fixed samples of the errors through the estimator's linearized rows** | Chosen: one sparse factorization per feeder with an open alarm, in any topology. See the [manual](../docs/alarms.md#lost-readings) |

## What failed on the way

| Version | Result |
|---|---|
| A value is missing if the growth moves it across any threshold | Under `field` conditions, 24 to 71 of about 220 alarms had `data_missing`, and 10 of 1,281 random recoveries did not clear. With the limit and the deadband: 2 to 10, and 1, whose lost reading had disabled a head sensor |
| The rows' initial weights alone | A voltmeter in doubt, or at an unobservable bus, counted as a reference: 4 wrong clears in 30,000 seeds |
| The published sigma of a border bus as evidence of a measured voltage outside | The pseudo voltages of the busbar's other feeders cleared an alarm |

## Results

| Check | Result |
|---|---|
| 700 random scenarios on a cluster, against a power flow | Before: 34 wrong clears and 7 held alarms. Now: none |
| `AlarmFollowsThePowerFlow` with 60,000 seeds | 764 of 765 lasting violations whose estimate looked normal kept their alarm. All 8,579 recoveries without a relevant loss cleared |

**Cost.** About 2.5 ms of a gateway's CPU time per snapshot and feeder with an open alarm. With alarms in nearly all feeders of the 40,000-bus preset, an evaluation took 0.52 to 0.79 s instead of 0.015 s, on a loaded machine.
A feeder's first violation is evaluated twice, because its inputs are read only then.

## What remains

- In the one wrong clear, the estimator follows a pseudo voltage that is 0.08 pu off, against a measured voltage and the meters, and reports no suspect zone. No linearization shows that.
  `PseudoVoltageThatOverridesTheModelDoesNotClear` was the expected failure, until [the estimator was fixed](bugs/pseudo-voltage-outvotes-readings.md).
- By construction, a loss of readings beyond the adjacent areas is [not seen](bugs/distant-loss-clears-alarm.md).

Release 0.4.0 replaced exposures by [kept causes](kept-causes.md).
