# One prior for unmetered loads

## Problem

Release 0.3.0 had three mechanisms for loads without a measured reading, and each had wrong answers.

| Mechanism | Wrong answer |
|---|---|
| A common error as a larger independent variance | Such rows fit any voltage profile, so voltmeters could not check a flow |
| `widen_priors`: a contradicted prior widened up to the cable's capacity, at no cost and for good | A 3 kW household took 100 kVA to explain a voltmeter's spike: 1.055 pu for 1.006 |
| `pseudo_injections`: a flow widened the pseudo loads beyond it on the feeder's tree, before any sweep | It needed exceptions for loops, ties, exports and transformers. A head sensor with a gain of 3 got the substation's good sensor rejected |

## Design

- **A factor is a variable.** A feeder has one complex factor for its loads and one for its generators. It is a border variable of each zone. Its prior is a row that every zone
  holds and the feeder keeps once, like the drop of a border branch. The feeder sends that row up, so the substation's sensors can judge it.
- **A heavy tail is a hypothesis** (`error_model/explanations`). A contradicted prior gets posterior odds, and widens unless the fault of a row with about the same χ² has higher ones. Rows that it explains
  are not tested in that sweep. An injection reading that is rejected protects its witnesses in the same way.
- **The reference** has no such variable. It takes a factor as a correlated error of its rows, and bounds the listed variance by the error that it finds itself.

## Options

| Option | Decision |
|---|---|
| Fit the factors in a linear side model, and use them as means | Not built. The flow that is fitted would confirm itself in the zones, and loops would still need exceptions |
| Woodbury's identity around the whole solver | Not built. Each factor costs two more solves per sweep |
| Extra columns in the lateral smoother | Not built. It is the fast form, but the kernel is about to be rewritten. **The rows of a factor go to the trunk instead** |
| Factors in every feeder | Not built. With 2% missing readings, every feeder would leave the smoother. A factor needs a fifth of the appliances |
| A factor per section, and one for the network | Not built. The first makes a zone's border grow with its transformers, and the second joins all areas. Sections keep the independent form, and feeders that are contradicted together share their error |
| Factor rows in the compiled circuit | Dropped before it was built: every reader of a circuit would have to skip them |

## Results

Sixteen networks of 4,000 buses from seed 500, three snapshots each. The machine was too loaded for a time measurement.

| Conditions | RMS error, pu: 0.3.0 | Now | RMS sigma, pu: 0.3.0 | Now | Coverage: 0.3.0 | Now |
|---|---|---|---|---|---|---|
| `field` | 6.95e-4 | 6.91e-4 | 1.40e-3 | 1.19e-3 | 96.0% | 96.0% |
| `field`, urban | 6.79e-4 | 6.77e-4 | 1.35e-3 | 1.13e-3 | 95.1% | 95.1% |
| `harsh` | 1.37e-3 | 1.37e-3 | 1.89e-3 | 1.77e-3 | 95.0% | 95.3% |
| `field`, sparse, severity 3 | 8.87e-3 | 8.78e-3 | 7.98e-3 | 8.05e-3 | 83.2% | 84.2% |

With the table of hypotheses, the RMS errors are the same, the coverage is 96.6, 96.2 and 95.7% in the first three rows, and 0.3, 1.5 and 0.6% of the buses are suspect.
So the factors gain no accuracy in normal operation. They change which rows win a contradiction.

On 1,440 scenarios of one unreported event, without the table of hypotheses, 5.4, 3.3 and 16.2% were misleading under dense, sparse and SCADA metering. Release 0.3.0 has 6.2, 5.0 and 14.6%.
The first two gains are those of the frozen readings. **SCADA metering is worse**: narrower error bars mislead in more transfers and opened loops. One sparse scenario shows a false overload, where none did.

`unmetered_networks.py`: over 99.8% of the buses of the three public networks have a value, with a coverage above 99% and an RMS error of 0.0005 to 0.006 pu. Those error bars are two to ten times too wide,
because a load's own spread is that of a household.

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| 9.6% suspect buses under `harsh` | Zones with a factor deferred their rejected voltages, and a coordinator counts those toward a cluster | They defer only rejected flows: 0.6% |
| A lone flow of 2.5 times the forecast was rejected, by a χ² of 8 | The prior of the zone's supply boundary, which only aids the linearization, voted with the forecast | That prior includes the squared disagreement. So does the damping between substations no longer act on a measured flow |
| With 80 feeders that all rose by 40%, all head flows were rejected | The root restarts each flow with a tenth of its start residual as its sigma. The factors then saw a χ² of 9, and the flows' own tests one of 150 | A flow keeps its weight if its feeder's factor has widened |
| A substation's flow lost against the pseudo loads of its feeder | Its zone had rejected it for a boundary's prior, so it restarted weak. And the damping of the head's current voted against it | Both had to go: it restarts anew, and a radial feeder with a factor is not damped |
| A head sensor with a gain of 10 or -1 misled in 3 of 60 scenarios | Its zone let the priors widen, and was linearized there when the substation rejected it | The odds fall with the fourth power of the error, not the second, and to 1/16 for a reversed load: 0 of 60 |
| Unrelated contradictions at the root | Only the χ² tells which rows compete, so another feeder's flow could defeat a factor | A fault that some prior explains better is no rival |
| A factor with a variance of 1e-10 lost | Its leverage was within the rounding allowance of 1 | The floor is 1e-6 |
| An unreported transfer was absorbed | The factor fell to 0.07, and the first ten loads widened back to their forecast | A single pseudo value widens only if it rises by a quarter |
| The same, by two flows in doubt | `common_load` stayed at 0.25, because two factors cannot exclude it in a normal approximation. Release 0.3.0 misses that transfer too at 0.25 | The χ² likelihood may halve it |
| 18% of `simbench-hv1` was withheld | Single priors had a lower threshold than their factor, and widened in its place | One threshold |
| 53% of `mv-oberrhein` was withheld | Its generators are specified as 0, which gave each the prior of a 12 MVA cable. And a load's Q was as uncertain as its P, behind a transformer with `uk` of 6% | An idle appliance without a sensor has its neighbors' size. Q scales with at most a third of the capacity; with half, 15% stayed withheld |

Wrong guess: that four voltmeters would refute a head sensor with a gain of 2. With the starting tolerances they add a χ² of only 0.4 to 6.4.
With exact instruments and lines it is still believed in some snapshots, probably because the loads near the head can take the power. So that case is a limit, and its test remains an expected failure.

## Coverage on urban meshes

Twelve urban networks of 4,000 buses got field errors from an independent simulator. Their intervals covered 87.0 to 97.5%. The worst had learned an `impedance` of 0.072 for a true 0.11.

| `impedance` shrinks to its optimum plus | Its value there | Coverage |
|---|---|---|
| 1 σ | 0.072 | 87.0% |
| 2 σ | 0.098 | 90.7% |
| **3 σ** | 0.12 | 93.1% |

The RMS error is the same. With that margin on `ratio` and `instrument` too, a calibration test missed a wrong tap. One network still covers 89.5%, with the true tolerances: the errors of its
medium-voltage buses are strongly correlated, so they are few samples. The mean of the twelve is 95%.

## Exact models

A floor on the learned tolerances was considered, and not built: an undeclared exact model must stay near WLS. Instead, the odds that remove a tolerance rose from 20 to 55.
The event grid of seed 21860 then keeps one. Odds of 150 and 1,000 did that too, but `case533mt` then kept an `impedance` of 0.03, and at 1,000 `mv-oberrhein` left WLS by 8e-4 pu.
Eight exact networks of 2,000 buses had the same RMS error at 20 and at 1,000.

## Withheld buses

With one voltage sensor, the tolerances put a heavily loaded network's sigmas above 0.05 pu, so exact readings gave no value. No reading can show that such a model is exact, so the sigma is right.
But a reader gains nothing from losing the value. The limit of a determined magnitude is now 0.5 pu, whose interval spans 0 to 2 pu. At 0.2 pu, 17 buses of `case118` were still withheld.

## Replaced tests

| Test | Change | Reason |
|---|---|---|
| `test_dependent_readings_do_not_determine_a_node` | Expects `inferred` at every zone size | A zone without sensors is inferred. The test of a silent sensor still expects `unobservable` |
| `test_priors_may_widen_only_if_readings_contradict_them[11]`, `test_variance_of_a_widened_prior_is_bounded_for_the_reactive_power_too` | The planted error must be reported as `load factor`, not `doubted reading` | An error of all loads now widens their factor |
| `test_checker_reports_pseudo_loads_that_are_wider_than_their_error` | Must report both | Stricter |
| `test_estimate_does_not_depend_on_the_area_size`, an expected failure | The results differ by less than their sigma | Each level linearizes by itself |
| `test_small_exact_network_with_sparse_metering_has_the_accuracy_of_least_squares`, an expected failure | Coverage above 95%, and at most twice the error | Its readings cannot show that it is exact |
| The coverage at severity 3 with seed 1400, an expected failure | The same limit, with the true tolerances declared | Its readings cannot show them |
| The checker's rule for widened pseudo injections | Replaced by that for priors, and the check of the factors | The estimator has one rule for both |
| The checker's sigma limit | 0.5 pu for a determined magnitude | See above. `noise_free.py` now requires that nothing is withheld |

## Limits, with the states that read alike

| Limit | One state | The other |
|---|---|---|
| A lone flow sensor above unmetered loads | Its gain is 2 | The loads have doubled |
| Coverage with few sensors and large errors | Each of 20 instruments is 0.3% off, and the voltage level is right | They are 0.9% off, by chance in one direction |
| A small exact network | The model is exact | Its errors are below the noise of its few redundant readings |

## Left

- Held values share `common_load` with pseudo values, and outnumber the factors in its evidence. Under `harsh` it is learned as 0 to 0.02 where the forecasts share 0.12, so the heavy tail does the work.
- The trunk is slower than the smoother. On one network of 4,000 buses, all passes of three snapshots take 1% more instructions than in 0.3.0 under `field`, and **twice as many under `harsh`**,
  where every feeder has a factor. Extra columns in the smoother would recover most of that.
