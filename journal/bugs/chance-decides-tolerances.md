# Chance removed the tolerances of real grids, and left some in exact models

**Known** as K21 and a part of K17. Found again with a new seed of a black-box test, and with power-grid-model's power flow as the truth.

**How it showed.** A `field` network of 800 buses learned `impedance` 0, `resistance` 0 and `tap_fault` 0.002. Its calibration then blamed the sensor of one of two parallel transformers for their
unequal impedances. Of 30 such networks of 400 buses, four had `impedance` or `ratio` at a quarter of the truth or less, with a coverage down to 82%. A network without a rejected sensor learned a `sensor_fault` of 2e-5.
In the other direction, exact networks kept a `ratio`, and had up to 2.5 times the error of WLS. With voltage sensors only at the sources (K20) it was 1.0e-3 pu for 1.2e-4, and is now 1.5e-4.

**Cause.** Each tolerance was judged alone, by a normal approximation of a variance's estimate. A result 2 σ low divided the variance by 16, from where the next step was 0. Evidence for an inexact model
needed 4 σ in one tolerance, although a variance that explains residuals of five times the noise has only 3 σ by that measure. A probability's starting value counted as one row.

**Fix.** The three tolerances of equipment are judged together, by the likelihood of a scaled χ². Unless that favors an exact model, a tolerance shrinks only to its optimum plus 1 σ. The starting value of each
probability counts as one fault.

| Rule for 0 | `impedance` 0 in 360 event grids, whose only error is that of the lines | Error over WLS, `mv-oberrhein`, 12 to 16 seeds |
|---|---|---|
| Before | 6 | 1.00 to 2.5; 6 of 16 above 1.1 |
| The joint likelihood, and each tolerance's own above `e` | 118 | 2 of 12 above 1.1 |
| Its own above `e³` | 7 | All above 1.1 |
| A trial at a quarter, then 4 σ below the starting value | 70 | 4 of 16 above 1.1 |
| A trial at a quarter, then odds of 20 over the starting value | 0 | 2 of 16 above 1.1 |
| The same with odds of 55 | 0 | 10 of 16 above 1.1 |
| Odds of 20, and a trial of up to eight snapshots, whose noise averages out | 19, and 104 below 0.05 | 2 of 16 above 1.1 |
| The same, with the odds times the number of snapshots (chosen) | 16, and 57 below 0.05; 35 were before | 2 of 16 above 1.1 |

With a trial of one snapshot, 5 of 30 starts of one exact network of 800 buses failed it by chance, and never reached 0.
The scatter between zones as the information was the first attempt. It reaches its upper bound by chance, and then refuted the exact model of 8,000 sparsely metered buses.

**Tests.** `test_chance_does_not_remove_a_tolerance_of_a_small_inexact_network`, `test_chance_leaves_no_tolerance_in_an_exact_model` and `test_exact_model_with_voltage_sensors_only_at_its_sources_is_recognized` in `test_error_model.py`, and `ToleranceLearner.RecognizesALargeExactModelInOneSnapshot`.

**Cost.** A tolerance far below its starting value takes one more step. If only the lines are wrong, `mv-oberrhein` passes for exact more often: its coverage is 79%, and was 86%. Two of 3,000 event scenarios have a misleading value that they did not have before.

**Left.** A rural network of 800 buses with 15 to 60 voltage sensors favors its exact model by only `e²` to `e⁴`. It keeps tolerances, and has 1.1 to 2 times the error of WLS, within its error bars.
A lower threshold would declare real grids of that kind exact. The same holds for a heavily loaded network with one voltage sensor: the rows of `case118` give 0.01 degrees of freedom on `impedance`.
