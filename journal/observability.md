# Observability and barely determined directions

## Problem

Rows range in norm from 10 to 1e12, so no tolerance on a pivot separates rank from rounding. Worse, neighboring zones linearize
at different points, so a rotation that is exactly free in each looks weakly determined once their factors are stacked.

## Rank in a prime field

The same elimination tree runs over the integers modulo 2^61 - 1, on the no-load network with a pseudo-random admittance per branch.
Unknowns that are free whatever the border get a wide prior in the numerical elimination (see below). The way
down carries one random null vector: a zero entry means determined, and equal angle entries mean that a flow is determined although
the angles are not. It costs about 6% of the pass and has no tolerance.

It withholds what only losses or charging determine: 406 of 43,105 nodes in the random networks. The first version also forgot
that a shunt's power sensor measures |V|; the independent reference found that in about 70 of 1,000 networks.

## Barely determined directions: the hard part

The wrong guess was that full rank settles it. With 2% of sensors missing, a feeder has a few unmetered loads. Magnitude readings
determine only `R P + X Q` of a flow between two of them, and the other combination has a sigma of radians. The linear step along
it is noise of that size, and its square lands in magnitudes that claim a sigma of 1e-3.

| Attempt | RMS error, 2% drop-outs | Random networks with an error over 7 σ |
|---|---|---|
| Undamped step; polar update where the angle sigma is large | 4e-2 | 161 |
| Each level solves its interior by damped iterations, border fixed | 2.4e-3 | 63 |
| A second, damped factor with a prior on each unmetered injection | 3.3e-4 | 56 |
| The same, relaxing the damping while steps are short | 2e-3 | 78 |
| The same, relaxing only while steps shrink | 3.1e-4 | 37 |
| The same, after fixing a bug: a load with no sensor at all had no prior | | 0 |
| **The prior on each branch's voltage instead** | | 0 |

Damping only the coordinator fails because of amplification: 0.1 MW is nothing at a medium-voltage border and absurd in the
low-voltage grid behind it. So the prior must be in the factor. A factor carries both sets of rows when an injection is missing:
damped for voltages, undamped for statuses, sigmas and tests.

The injection prior was scaled by the impedance to the feeder's root, which also held back flows between adjacent buses that move
no voltage far. Those buses then did not follow their own meters. Networks (of 1,000) with a magnitude more than 2e-4 pu + 0.1 σ
from the reference:

| Prior | All | Well-conditioned (766) | Over 7 σ from the truth | RMS error, 10% drop-outs |
|---|---|---|---|---|
| Injection, 0.1 pu of drop | 231 | 92 | 0 | 1.0e-3 |
| **Branch, 0.05 pu** | 158 | 31 | 0 | 1.1e-3 |
| Branch, 0.15 pu | 110 | 22 | 1 | 1.2e-3 |

That is a real trade-off: agreement with the optimum against error to the truth. The injection prior is in commit ec7dbc2, and
the commit "Damp the voltage across branches instead of unmeasured injections" removes it.

`--converge` at first halved the damping with each pass. Down to 1/20 it gave errors over 7 σ in 24 networks: at an optimum with absurd
flows the nonlinear terms "determine" voltages, and sigma shrinks a hundredfold. It then stopped at 1/10, and discarded a pass that
fitted worse or moved a magnitude by 4 σ from the first.

## Standard deviations next to undetermined flows

I believed that most remaining differences were the reference's. An independent review with an exact dense null space
refuted that: of 14 status differences 4 were the check's and 7 the estimator's, and 156 of 158 differing estimates have a higher
WLS cost. On held-out seeds it found right values with sigmas 20 and 90 times too small. Two causes were fixed:

- Sigmas were taken along the linearization point's direction. If the final voltage has turned by 0.02 rad, an angle sigma of
  10 leaks 0.2 into the magnitude. A weak level now eliminates again at its final voltages.
- One unknown per null dimension was fixed exactly. Behind a short cable its share of the null vector is 1e-4, so fixing it acted as
  a voltage reading. Now every undetermined unknown has a prior.

| Undetermined unknowns | Networks of 1,000 with a different status | With a different sigma |
|---|---|---|
| One per dimension fixed | 13 | 91 |
| Prior of 1 pu | 19 | 128 |
| **3 pu** | 17 | 136 |
| 10 pu | 18 | 144 |
| 100 pu | 39 | 160 |

These counts are from before the check's own four were corrected. The prior agrees with the reference less often, but it removed
the errors of 28 σ and 57 σ, and raised two nodes' interval coverage from 50% and 61% to 96% and 100%. It was kept for that.

## The real cause of the wrong standard deviations

That left sigmas 28 times too large in networks with no weak direction at all. Sorting the random networks by their largest finite
sigma at the true voltages separated those from the networks where WLS itself is unstable. The prior was the wrong suspect: any
width only traded one error for the other.

The derivative of the frame alignment turns a part's mean angle into each bus's magnitude, in proportion to how far the
coordinator's voltages are from the factor's. A part is not rigid when a flow in it is undetermined, so an angle sigma of 3 rad
leaked into determined magnitudes. Zones that linearize around different flows also disagree on the null vectors.

| Change, each on top of the last | Of 725 stable networks, a sigma over 10% off |
|---|---|
| Before | 7 |
| A feeder with an unmeasured injection joins its zones' measurements; sigmas come from the way up | 7 |
| The same with a prior of 100 pu on one unknown per null dimension, which exposes every leak | 30 |
| Covariances map each magnitude and angle to its own (`kPolarFactors`), up and down | 3 |
| Every feeder joins, as a control | 0 |

The last 3 are feeders whose through-flow is undetermined although all their loads are metered. Those now join too.

Further findings:

| Finding | Fix |
|---|---|
| With one prior per null dimension, null vectors reach 1e6 pu, and their rounding errors rejected 5 good loads in 12 snapshots | A prior of 300 pu on every unknown of a level with unmeasured injections |
| The branch prior also held back magnitudes, in which the model is linear | Ten times wider for magnitudes: 39 networks with a different magnitude became 17, among 78 mildly weak ones |
| 5 of 18,000 snapshots with fresh noise had an error over 7 σ, one of 246 σ. One noise sample per network had hidden them | A sigma is at least a third of the distance from the linear estimate |
| An undetermined border bus drifted to 1.46 pu. Its feeder then rejected every step as implausible and published its scaled start, 0.22 pu off | The coordinator's first step is limited, and plausibility follows the border |

A wider angle prior failed twice. In the factor, 0.1 instead of 0.05 gave errors of 24 σ with 10% drop-outs. In the iterations,
0.15 agreed better with the reference and was committed (ace500d); the independent review then found phasor errors up to 7 times
larger in squares, and 090e664 took it back. One more step of the feeder's linearization point fixed 1 network in 1,467 and let
others drift by 10%.

That `--converge` stopped when a pass changed a status. Going on instead cut the ill-conditioned networks with a different magnitude from 23
to 10 of 2,000, but raised those with a different status from 8 to 32 and gave one error over 7 σ.

## A flow that is linearized wrongly measures the voltage

Four well-conditioned networks missed the optimum by 4e-4 to 9e-4, each at one zone size. They looked like the unavoidable error
of one linearization, and that guess was wrong. For speed, a zone kept its first point if its flow readings were within 20 σ. But
`S = V conj(I)`, linearized at a current that is `k` σ wrong, acts as a reading of `V = V0` with a sigma of `1 / k` pu. It pulled the
estimate toward the flat start.

| Change | Effect | Eliminated buses on the preset |
|---|---|---|
| Keep the first point only within 8 σ | All four agree. So they do at 4, 6 and 10 σ | +3% before the final eliminations, of which there are 57% more |
| Iterate until the flows match | None of the 17 other misses changes. Dropped | |
| A feeder joins its zones if one is 0.025 pu from the feeder's point | Fixes seed 763, where a zone had linearized at 0.85 and 1.12 pu | The pass took about 55% longer, in one run |
| The same at 0.05 pu | The same | +0%, but +19% with sparse metering |
| **The same at 0.1 pu** | The same | Not counted |
| A prior of 1,000 instead of 300 pu on undetermined unknowns | Seed 1234 no longer publishes a value with a sigma of 0.6. No more false rejections with drop-outs | |

## Convergence

Repeating the ordinary pass nested three damped iterations, and judged them by the published values. It stopped short on 18 of
1,500 networks. Now all levels share one linearization point and one prior, so a pass is exactly a centralized Gauss-Newton step.
That reaches the reference's optimum to 1e-10, and leaves the question of when to believe it.

In about 1% of the networks, noise puts a reading outside the range that the model can produce. The optimum is then a fold, where
the Jacobian is singular. Gauss-Newton oscillates there or converges slowly, and a sigma of 0.001 becomes infinite or ten times
smaller. Networks that miss a limit at zone size 7:

| Accepted optimum | Misses |
|---|---|
| Any that is within 4 σ of the first pass | 18 of 1,500 |
| Any, with a prior that narrows while steps do not contract | 24 to 31 of 1,504, mostly buses that lose their status |
| One that takes at most 20 steps, or keeps all statuses; after the reference's corrections | 7 of 3,000 |
| The same with a prior of 1.4, 2 or 3.3 instead of 1 pu | 12, 16, 18 of 3,000 |
| The same from the flat start, as the reference does | 11 of 3,000 |
| The same, but a bus may lose its status | 34 of 3,000 |

The rate of convergence is the right test, because it is the weight of the second-order terms that a sigma leaves out. Measuring the
step only at determined buses fixed seed 1248, but broke 1468 and 20468: the last way down still moved their undetermined
neighbors. Giving the reference 100 iterations instead of 30 made it find folds too, where no two solvers agree on a sigma.

Eight steps instead of four in a weak level, together with a refinement distance of 0.04 instead of 0.1 pu, fixed seeds 330 and 1273
and broke 750 and 1190. Both changes were dropped.

## Open

On unused seeds, these changes and three corrections of the reference took the misses from 25 of 1,500 to 5 of 1,000. The seeds that
the changes were tried on went from 64 to 22 of 3,000.

docs/estimator.md has the current counts, and [the reference's entry](reference-estimator.md) the criteria. Where a direction has a
sigma above about 0.02, the optimum depends on second-order terms that one linearization does not have. Sending such a feeder's
measurements to the substation coordinator would match it, but only small networks could afford that, so the random networks would
no longer test what large ones run. Small known cases, by seed:

| Seed | Difference |
|---|---|
| 548 | Only losses determine the scale: 0.009 pu off with noise-free readings, and a sigma of 0.015 against 0.030 |
| 379, 960 | With noise-free readings, the branch prior holds an angle with a sigma of 0.02 to 0.04 rad back by up to 0.4 σ |
| 737 | The optimum is a fold, which `--converge` reaches and declines. It is 0.1 σ from the published values |
| 20945 | Angles are published whose sigma is 0.5 rad at the true flows. The feeder linearizes at other unmetered flows |
