# One error model in place of the special cases

## Problem

Release 0.1.0 took the network model as exact and removed bad readings one at a time. Under field conditions at 40,000 buses its 95% intervals
covered 40%, 87% of the buses were suspect, and a snapshot took 345 ms instead of 51. Every error of the model had to be some
sensor's fault, and each removal changed the problem's structure. [bad-data.md](bad-data.md), [observability.md](observability.md) and
[correction-step.md](correction-step.md) describe that design, which `de20872` deleted.

Unless stated, figures are from development seeds of an independent generator: two networks of 40,000 buses for `field`, six for urban meshing, and
four of 8,000 buses for a single effect. "WLS" is weighted least squares given only the good sensors. [docs/estimator.md](../docs/estimator.md#accuracy) has the figures of unused seeds.

## Branch currents as unknowns

With voltages alone, an impedance error enters every flow and injection row at both ends of its branch, so the errors of those rows are correlated.
With the series current as an unknown, it is the noise of one row, Ohm's law. All rows are then independent, with 2 by 2 covariances, and a wrong tap is a fault of
that row like any other. No coefficient is a large admittance any more. The price is twice the unknowns: [error-model-speed.md](error-model-speed.md).

## What each change gained

| Change | Before | After |
|---|---|---|
| A bug zeroed the border's covariance on the way down | Coverage 0.71 | |
| One relative resistance error that all lines share. Independent errors average out along a feeder, and temperature does not | Coverage 0.88, 0.80, 0.79 at normal, dense, urban meshing; RMS 6.75e-4 | 0.957, 0.926, 0.897; 6.22e-4 |
| A branch's row includes the variance of its flow. Between two ties a zone sees about no current, and so took the impedance as exact | Urban coverage 0.897 | 0.913 with a cap of 0.05 of the capacity, 0.935 with 0.1. `--converge` gave 0.925 |
| No prior at a zone's upstream border, where it counted the loads a second time | `capacitors` 0.86 times WLS | 0.13 |
| An injection or tap competes with "some observation is faulty", which explains an error of any size | Sparse metering, largest error 0.28 pu | 0.04 |
| A cluster of rejections is judged by its Poisson probability | 2.5% of buses suspect | 0.1% |
| The flow into a stale zone has a prior of a quarter of the capacity, not all of it | Sigma 0.41 to 2.16 times the reference's | [reference-error-model.md](reference-error-model.md) |

Zones that choose their weights alone cost little. With all rows of a feeder in one problem, the RMS error in 1e-4 pu was 6.69 instead of 6.75
under `field`, 1.27 instead of 1.30 under `faulty`, and 21.4 instead of 21.5 under `harsh`. So a feeder coordinator takes its zones' rows only for a bad linearization, never for bad data.

## Held readings

Old readings are wrong together, and together they outvote a fresh sensor or move a tap. RMS error as a multiple of WLS's:

| Variance of a held voltage | `held` | `harsh` |
|---|---|---|
| An independent drift | 2.07 | |
| A common drift per section of 0.002, 0.005, 0.01, 0.02 pu | 2.39, 1.72, 1.26, 0.84 | 0.69, 0.78, 0.95, 0.98 |
| The drift that the held injections would cause through the impedances above the bus (chosen) | 0.84 | 0.67 |

No fixed value suits both, because the drift is near zero at a busbar and large at the end of a lateral. A common error as a further unknown
would be exact, but couples all rows of a section and so ends the tree structure. The diagonal form is exact for the sum of the rows.

## What failed

- **Two rows that contradict each other** were both weakened. Then neither contradicted anything, both returned, and the sweeps oscillated. A row now keeps its
  variance until the others could see the error that it was suspected of.
- **A disputed flow at a feeder's head** was first left free, so that its error could not spread. It went to 158 MW. It now falls back on the feeder's own value.
- **Prior odds that grow without bound** with a reading's distance from its prior reject a thousandfold load that nothing else measures. Review showed that they also reject a real
  overload: a meter at five times its neighbors' level was dropped, and its bus was published at 0.953 ± 0.012 pu instead of 0.934. The odds now end at 0.5 for a
  reading that the branches could carry. Under sparse metering that raises the largest error on ten networks from 0.044 to 0.088 pu, and the RMS error from 3.69e-3 to 3.77e-3.
  Dense metering is unaffected. An error bar that covers both explanations was preferred to a hidden overload.
- **A tap was tested by the marginal variance of its ratio.** Leaving a transformer's row out lets the buses beyond it turn freely, and under load a turn changes the
  drop along the voltage too. So the ratio seemed uncertain by about 0.01, and taps counted as unchecked although voltage readings confirmed them. The first guess, that
  zones doubt a tap for lack of the other zones' readings, was wrong: the row was at the substation coordinator. The test is now conditional on the angle.
  The worst sigma of six subsets of stale feeders went from 18% above the reference's to under 1%, and coverage under `harsh` from 0.82 to 0.90.
- **The shared resistance error was in the residual but not in the Jacobian.** A tie flow that a feeder did not know then missed 6% of its drop, and so did the flows
  behind an error bar. The checker's limits of 1 σ and 30% had hidden it; the comparison with listed weights showed it at once. The guess was a bad linearization point.
  On two networks of 4,000 buses, the largest distance from the reference fell from 3.1e-4 to 3.5e-5 pu, and that of a sigma from 5% to 0.6%.
- **A coordinator remembered the contradictions of its first sweep.** Beside a silent, meshed feeder, the frames were 0.08 rad apart there, and nine good readings seemed faulty.
  A lone voltage then stayed in doubt, and 17 buses were withheld. Such a sweep now leaves no doubt behind. Coverage under `harsh` rose from 0.854 to 0.864 on four networks.
- **A wrong tap changes only the voltage in the rows, and not the current.** So a precise flow at the from end, with the load meters, confirmed the reported tap. Two steps with two agreeing
  voltage meters then gave an error of 0.049 pu at a σ of 0.005. Keeping the tap's doubt until the others refute it changed nothing, because they did. The flow now shares the tap's doubt, and
  the error is at most 0.02 pu at 1.6 σ. With a single meter it is 0.023 pu at 3.8 σ. An exact model would need the ratio as an unknown of the from bus's balance.
- **Rejected voltages counted as a cluster only per zone.** Five agreeing meters behind a bad joint were rejected, with an error of 0.024 pu at a σ of 0.0013. They now count per subtree too,
  which makes the feeder suspect. The suspect shares under `field`, `harsh` and severity 3 did not change.
- **The feeder's tree counted a branch between two zones twice**, and so as a loop. No accuracy figure showed it. The independent reference did.

## Feeders without a voltage reading

With voltage sensors only at its sources, `simbench-hv1` had an RMS error of 3.8e-2 pu, against 1.2e-3 with `--converge`. The prior of a level only damped
each step, so feeders drifted to 0.82 pu.

| Where no voltage reading exists | RMS error, pu | `random_networks.py` |
|---|---|---|
| Every level is fixed, with the full allowance for the linearization | 1.1e-3 | Sigmas up to 21% too large |
| The same after one free sweep | 1.1e-3 | Also fails |
| The prior keeps its first mean | 2.8e-2 | Passes |
| That in zones, and a fixed level in coordinators, whose linear factors cannot measure it (chosen) | 1.2e-3 | Passes |

The preset then still failed `test_error_bars_hold_with_voltage_sensors_only_at_sources`. That was a bug of the test, which required `0 < 7 · 0` of the
101 de-energized buses. The largest error of the others is 3.2 σ. Their RMS error of 1.35e-3 pu is the noise of the two voltage sensors: converged WLS has 1.42e-3.
[voltage-level.md](voltage-level.md) describes what replaced these priors.

## Error bars beside stale feeders

Every σ should be within 10% of the reference's, for every subset of stale feeders. **That is missed** in 20 of 5,100 subsets of ten unused networks, by up to 14%. All are dense meshes;
at normal meshing the largest difference is 0.6%.

In the case examined, the flow into a stale neighbor left the angles within one zone uncertain by 0.015 rad, and the correction turned them by 0.02 rad. A magnitude's variance then depends
on the direction that it is taken along. Taking it along the corrected value instead of the linearization point brought that case from 17% to 11%. `--converge` removes the rest, so that needs a second pass.

## Left

- An absorbed wrong tap or shunt was named in no output until [weak-evidence.md](weak-evidence.md).
- Misleading values under sparse metering and `harsh`, since [fixed](misleading-values.md).
- `src/estimation` went from 9,009 to 7,090 lines, a fifth less and not a third. `constants.h` has 31 constants.
