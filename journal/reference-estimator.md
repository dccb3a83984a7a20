# An independent reference estimator

## Problem

Zones agree on their borders by construction, so agreement says nothing about correctness. Stored results cover only three
fully observable networks. Statuses, standard deviations and networks with missing sensors need an oracle that works on any
input. `tools/gridse_check/reference` was written from power-grid-model's rules, without reading the estimator's
implementation, and with another method at each step: one sparse LU of the augmented system instead of QR by zones, and a
dense null space on the true admittances for rank.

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

## Which side causes the differences

On seeds 1 to 1,000, 14 networks had a different status, and 158 (one pass) and 79 (`--converge`) a different magnitude. The
hypothesis was that the reference caused a good part: by its null-space tolerance, by linearizing at another of several equally
good points, and by regularizing. It holds for 4 of the 14, none of the 158 and 8 of the 79. No tolerance was changed.

### Statuses

The SVD called a null-vector entry below 1e-6 zero. Its replacement eliminates the Jacobian modulo 2^31 - 1, where every
floating-point admittance has an exact image. It linearizes at random voltages that satisfy the zero injections, so unlike gridse's
analysis it includes losses, shunts and ratios.

| Seeds | Finding | At fault |
|---|---|---|
| 236, 347, 379, 802 | Exactly undetermined, as gridse says | Reference |
| 61, 80, 455, 830, 927 | Withheld at some zone sizes only. The sigma is 0.0008 to 0.04 pu at the others, and in the reference at its solution, the truth and no load | gridse |
| 55 | Published at one zone size with 0.125 pu, where the reference has 1 to 4.4 pu | gridse |
| 119 | Withheld as underdetermined, but determined on the true admittances, with 0.04 pu | gridse |
| 258, 737, 896 | The reference's sigma is above the limit at its solution and below it at the truth | Undecided; still counted |

On the preset with 10% of sensors missing, the reference had no null space at all. The exact one removes 6 of 61 differences. The
other 55 concern the sigma limit, in snapshots where the reference regularizes, and 50 are angles that only gridse publishes.

### Values

We hold the published values, minimize the cost over all other unknowns by Levenberg-Marquardt, and subtract the reference's cost.
An equally good point gives 0. The minimization is local, from the reference's solution and from the truth.

| Networks with a different magnitude | One pass | `--converge` |
|---|---|---|
| Reference at an optimum, gridse's cost equal | 0 | 0 |
| Reference at an optimum, gridse's cost higher (by up to 10.3 and 2.5) | 100 | 15 |
| Reference regularized, gridse's cost higher | 56 | 11 |
| Reference regularized, gridse's cost lower | 2 | 53 |

Each network counts at its worst zone size. A cost below that of a regularized point does not show agreement with WLS. So the
comparison descends from gridse's values, and accepts them only if it converges within the mode's tolerance of them. That
clears 8 of the 53. `tests/system/test_reference_comparison.py` shows that an error of 0.01 sigma fails this check.

### Other seeds and other noise

Wrong guess: that no error over 7 sigma on the development seeds carries over to others.

- Seeds 1,001 to 2,000 had errors of 28 sigma (1147) and 57 sigma (1142). The values were the reference's, with sigmas 21 and 93
  times too small.
- With 100 new noise samples, one node's 95% interval contained the truth 50 times on seed 214, and 61 times on seed 746.
- The reference had three faults there too: a regularized step out of range, a singular matrix, and a charged line parallel to a
  link (1789), whose power reading measures |V| as a shunt's does.

### After the change to gridse's covariances

gridse then changed how it computes sigmas ([observability](observability.md)). That corrects the nodes named above on seeds 61, 80,
455, 830, 927, 1142 and 1147, and raises the two coverages to 96 and 100. Most counts of differences rise.

| Networks, before → after | 1 to 1,000: one pass | `--converge` | 1,001 to 2,000: one pass | `--converge` |
|---|---|---|---|---|
| Published value in the null space | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| Error over 7 sigma | 0 → 0 | 0 → 0 | 1 → 0 | 2 → 0 |
| Different status | 10 → 13 | 10 → 13 | 8 → 16 | 8 → 16 |
| Different magnitude | 158 → 159 | 71 → 87 | 142 → 142 | 65 → 76 |
| Of those, with a higher cost | 156 → 157 | 30 → 43 | 140 → 140 | 23 → 35 |
| Different angle | 74 → 74 | 32 → 35 | 54 → 54 | 22 → 29 |
| Different sigma | 99 → 136 | 84 → 107 | 89 → 127 | 76 → 90 |

Magnitudes with a reference sigma below 0.005 pu are now withheld on other seeds (71, 746, 1480, 1758, 1875, 1973). The new
differences were not classified one by one.

## Replacing a tolerance that one linearization cannot meet

After commit ace500d, the estimator's author claimed that no difference remains on networks whose sigmas at the truth are at
most 0.01, and that no single linearization can match the optimum on the others. A model that did not write the estimator
tested both claims.

### Was the test wrong?

The control is one Gauss-Newton step of the reference from the true voltages. Networks of seeds 1 to 2,000 that miss the
tolerance of one pass, with gridse at zone size 7:

| Networks | Estimate | Status | Magnitude | Angle | Sigma |
|---|---|---|---|---|---|
| 1,400 well-conditioned | Control and gridse | 0 | 0 | 0 | 0 |
| 324 others with an optimum | Control, rectangular step | 5 | 81 | 25 | 45 |
| | Control, polar step | 5 | 44 | 28 | 45 |
| | gridse | 3 | 75 | 56 | 41 |
| 276 without an optimum | Control, rectangular step | 3 | 134 | 35 | 51 |
| | Control, polar step | 3 | 89 | 35 | 51 |
| | gridse | 5 | 46 | 21 | 65 |

So the test was wrong for one pass. I chose 0.01 after seeing failures at 0.02, but the control supports a limit near
it: its first miss is at 0.017 (rectangular) or 0.024 (polar).

That explains only part of the differences. In 11 networks gridse misses a magnitude, and in 16 an angle, where an optimum exists
and both controls meet every tolerance; the smallest is seed 288, with 8 nodes. Nor does it apply to `--converge`, which keeps its
tolerances wherever an optimum exists.

### The replacement

[benchmarks/accuracy](../benchmarks/accuracy/README.md#random-networks) lists the criteria. Three choices were not obvious:

- Readings without noise put the optimum at the truth, so the tolerance of one pass applies to values again.
- A small sigma is judged by the actual errors. On seed 29, one node's sigma in the reference alternates between 0.00038 and
  0.0008 with the noise.
- Repeated noise is not applied to `--converge`. On seed 203 the optimum itself is 8 sigma from the truth.

The criteria were committed before the first run on seeds 10,001 to 11,500, and not changed afterwards.

| Networks that miss a limit | Before ace500d | At 090e664 |
|---|---|---|
| Null space, in either direction, of 1,500 | 0 | 0 |
| Error over 7 sigma, of 1,500 | 0 | 0 |
| Status at the sigma limit, of 1,500 | 11 | 3 |
| Any limit, of 1,062 well-conditioned | 35 | 4 |
| `--converge`, of 251 others with an optimum | 34 | 13 |
| Values from exact readings, of 438 | 28 | 4 |
| Repeated noise, of 438 | 48 | 3 |
| **Any, of 1,500** | 136 | 27 |
| Coverage under repeated noise | 96.3% | 95.9% |
| RMS error over the bound: magnitude, angle | 0.91, 0.90 | 1.09, 0.92 |

Wrong guess, again: that no miss on the development seeds carries over. Pooled figures alone would have passed both estimators.

| Seed | Miss at 090e664 |
|---|---|
| 10283, zone size 2 | In one of 40 noise samples, 1.286 ± 0.073 pu where the optimum is 1.0668 ± 0.0008. The older estimator is right |
| 10387, zone size 2 | Well-conditioned, with a sigma 4.4 times too large |
| 10549, zone size 2 | Well-conditioned, and one pass is 4e-4 pu away |
| 10007, 10515 | Well-conditioned, and `--converge` stops short of the optimum |
| 10259, 10805, 10864 | A value is published although its sigma is over twice the limit |
| 119 (a development seed) | Five magnitudes are `underdetermined`, but outside the exact null space even at no load |

### Missing sensors on the preset

All 51 status differences in the system test's sample matched the reference at the true voltages. The reference regularizes
there, and its angle sigmas at the solution and at the truth differ by factors of up to several hundred. Either status is now
accepted. On 27 new snapshots of 2,000 buses, 187 statuses differ before ace500d and none at 090e664. Between those commits the
RMS phasor ratio rose from 0.69 to 1.31, and a limit on the angle step brought it back to 0.91.

### The promise checker's 3 sigma

It cannot be lowered for every degraded estimate. Of 386 offline estimates at 800 buses with 10 to 60% of the streams missing, 8
were more than 1 sigma from the reference. One was 8 sigma away, where the reference was 10 of its own sigmas from the truth and
gridse was right, so even 3 sigma can raise a false alarm. Every estimate beyond 0.1 sigma had a published bus with a reference
sigma above 0.01. The others are now held to 0.5 sigma. On new seeds that class had 155 of 235 estimates, and at most 0.11 sigma.

### Review of three changed statuses

The estimator's author changed three rules after seeds had failed. A model that did not write them reviewed each.

| Change | Result |
|---|---|
| The angle limit is 0.2 rad, not 0.2 pu of arc (seeds 892, 20345) | Correct. It is what the manual says, and is stricter below 1 pu |
| A bus with a borderline magnitude may be `magnitude_only` (20886) | **Too loose; replaced.** It accepted a missing angle however small that angle's sigma was. Now the angle must be borderline too, as it is on that seed |
| At no load, a global current is ignored where its bus's angle is undetermined (119, 20268) | Kept. It changes 4 of 782 networks. On seed 169, the old rule called a magnitude determined that is in the exact null space. On the other three, 12 magnitudes with sigmas from 0.003 to 2.3 pu may now be withheld. Each depends on an angle that only losses determine, which was already an allowance. So this accepts more than before, but within the stated rule |
