# An independent reference estimator

## Problem

Zones agree on their borders by construction, so agreement says nothing about correctness. Stored results cover only three
fully observable networks. Statuses, standard deviations and networks with missing sensors need an oracle that works on any
input. `tools/gridse_check/reference` was written from power-grid-model's rules, without reading the estimator's
implementation, and with another method at each step: one sparse LU of the augmented system instead of QR by zones, and an
SVD for rank.

power-grid-model cannot be that oracle. It fails the whole scenario for one unobservable bus and gives no standard
deviations. We tried it as a check of our Python power flow: on ten random networks, version 1.12.110 crashed with a
segmentation fault on one and missed its own tolerance on another.

## Scaling the augmented system

Wrong guess: that avoiding normal equations in the formulation is enough. The first version scaled the Jacobian's rows to unit
length and put a damping of 1 on the lower diagonal. It reproduced the small networks to 7e-11 pu. But the scaled variances
are tiny beside the damping, so partial pivoting can eliminate the unknowns first, which forms H Hᵀ.

| Scaling | Gauss-Newton step on the preset, pu | On `simbench-hv1` |
|---|---|---|
| Unit rows, unknowns in pu | Stalls at 2e-2 | 32 iterations to reach 1e-9 by chance |
| The same, three refinement steps | Diverges to NaN | Not run |
| Unit rows, unknowns in 1e-3, **1e-5** or 3e-7 pu | 9e-11 at iteration 5 | 1e-12 at iteration 5 |
| Rows divided by sigma, upper diagonal 0.01, 1 or 100 | The same | The same |

We chose unit rows because exact constraints then need no special case. An iteration at 40,000 buses takes 0.6 s. The stall on
`simbench-hv1` was at first taken for a rounding floor; the preset, with its one-metre cables, showed that it was not.

## Networks without a usable optimum

Wrong guess: that observability is binary. On 44 of the first 400 random networks Gauss-Newton did not converge. In such a
network a direction has full rank only through losses, charging or a difference in R/X, and noise puts the optimum far along it.

| Fallback when Gauss-Newton fails (before the scaling fix) | Networks of 1,000 left without a result |
|---|---|
| Step damping 1e2, stop below 0.01 sigma, 50 iterations | 34 |
| Damping 1e3, 50 iterations | 33 |
| Damping 1e3, 200 iterations | 14 |
| Damping 1e4, 200 iterations | 6 |
| **Damping from 200, growing by 10% for 50 iterations** | 1, and 0 after the scaling fix |

Growing damping needs no stopping rule, and its bias is known in closed form. 135 of the 1,000 networks use it. No
magnitude that the reference publishes on those networks is more than 6 sigma from the truth.

Leaving those networks out would have been simpler, and would have hidden half of the worst failures: gridse's first
version published a magnitude over 6 sigma from the truth on 87 of them, and on 74 others.

Rank alone is not a usable definition either, since it calls an angle with a sigma of many radians determined. So the sigma
limit applies to angles too. Near the limit the status depends on the linearization point, so the comparison accepts either
status within a factor of 2. That factor was fixed before the first comparison with gridse, and covers 1.4% of the nodes.

Two more allowances came after the first failures, so each had to follow from the reference alone:

| Allowance | Evidence | Nodes, of 43,105 |
|---|---|---|
| The spread between two optima | Started from the truth, the reference gives another status, or moves by more than the tolerance | 102 |
| Withholding what only losses or shunt currents determine | The status differs at the no-load Jacobian | 406 |

The second is a choice of definition: gridse withholds those values on purpose. With both allowances, the unfixed estimator still
failed the magnitude comparison on 182 networks. The 7-sigma comparison with the truth has no allowance.

## A metric that favored gridse

The first RMS ratio summed phasor errors over every value that gridse published. With 2% gross errors it gave 0.63: better
than centralized WLS that knows which sensors are bad. The sum included angles that the reference does not determine,
and a few weak angles outweighed all magnitudes. The ratio now covers only values that both determine, is required
of magnitudes and of phasors separately, and status differences are counted beside it.

## What it found in the first version of the estimator

- A bus with its own voltage sensor reading 1.012 pu, published as 2.837 ± 0.001 pu (random network 28).
- 0.50 pu throughout a fully observable loop through two transformers (network 487), and 2.0 pu in `simbench-hv1`'s 110 kV mesh.
- An RMS error of 11 pu on the preset with 10% of sensors missing, where the ratio with all sensors was 1.02.
- Two good sensors rejected in place of one wrong feeder-head flow.
- 2.5% of zones suspect on clean data.
