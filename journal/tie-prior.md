# A prior on ties between sources

## Problem

Magnitudes hardly determine a flow between two sources that only rotates the voltages. Release 0.3.0 [damped](bugs/tied-substations-diverge.md) the step of every current between two children once a sweep rotated a voltage by 0.05 rad.
That was a prior that no list had, with a mean that moved with the sweeps. A sigma could be a fifth of the reference's. And under `--keep-bad-data` it made the error bars too narrow, without a flag.

The figures are of 100 random chains of five substations with 20 snapshots each: `TiedSubstations` of `test_tied_substations.py` with ratings of 200 to 1,000 A, sources of 1 to 1.04 pu and ±0.05 rad, and each substation silent with a probability of 0.45.
*Wrong* is over 6 σ and 0.005 pu off outside a suspect zone. Slashes separate areas of 5, 3 and 1 substations.

## Design

- A branch between two feeders that supplies neither is a tie. At a level with two sources, its current has the prior `0 ± 0.4 · capacity`, which the weights list.
- A feeder withdraws it if the tie has a flow reading, or if all its other borders have.
- A sweep whose step reverses the previous one, at equal weights, takes the share of Aitken's relaxation.
- Plain least squares has no such prior. Where a determined angle is so uncertain that 4 σ of it move a magnitude by 4 σ, the fragment is suspect, and lower levels inherit that.

| Of 2,000 snapshots | Wrong | With a suspect zone | RMS error, 1e-3 pu |
|---|---|---|---|
| Damping | 0 / 0 / 0 | 1 / 78 / 20 | 1.70 / 1.54 / 1.50 |
| A prior of 0.25 capacities | 0 / 0 / 0 | 0 / 45 / 5 | 1.38 / 1.43 / 1.42 |
| 1/3 | 0 / 0 / 0 | 42 / 95 / 31 | 1.49 / 1.54 / 1.48 |
| 0.5 | 0 / 0 / 0 | 161 / 223 / 105 | 1.87 / 1.88 / 1.83 |
| 1 | 0 / 0 / 0 | 364 / 469 / 300 | 2.50 / 2.60 / 2.51 |
| 0.5 with the relaxation | 0 / 0 | 6 / 110 | 1.88 / 1.82 |
| **0.4 with the relaxation** | 0 / 0 / 0 | 1 / 58 / 4 | 1.61 / 1.61 / 1.59 |

The suspect zones are those of sweeps that oscillate: Gauss-Newton omits the residuals times the curvature of a magnitude, which is as large as the prior's weight. With ±0.15 rad, which overloads some ties threefold,
one area has 13 wrong snapshots with the damping, and 38, 3, 1 and 0 with priors of 0.25, 1/3, 0.4 and 0.5. Hence 0.4.

## What failed

| Attempt | Result |
|---|---|
| The prior on every tie | In a loop of one source it outvoted a lone meter's overload, whose variance includes its fault |
| Dropping it where the first sweep determines the flow four times better | The same between two sources: a loading of 0.56 for 1.25, and no alarm. Only the cluster's test showed that |
| Dropping it unless the weakest direction keeps 70% of the prior's variance | That fixed the overload, but gave 190 suspect snapshots, and 15 wrong ones at ±0.15 rad |
| Dropping it where the covariance is isotropic | A meter's fault is not: it follows P and Q separately |

## Plain least squares

Wrong guess: that the linear error bar is merely too small, so that a local test of the drop's uncertainty would find it. The cost has several minima. In one, two substations exchange 17 Mvar where the truth is 1,
the flow is well determined, and an unmeasured 110 kV bus is 0.04 pu off at 8 σ. Both states give the same magnitudes, so only a flag of the whole fragment is true of both.

| `--keep-bad-data`: one area / five / one zone | Wrong | With a suspect zone |
|---|---|---|
| Before | 19 / 1 / 23 | 21 / 48 / 208 |
| A flag where a drop is uncertain by 0.01 pu beside an unmeasured bus | 39 / 37 / 0 | 1,460 / 1,437 / 1,463 |
| **A flag of the fragment** | 0 / 0 / 0 | 2,000 each |

So such a chain needs a flow sensor, or the default settings.

## Left

Sources within one feeder have no tie between them. A chain in a single zone has no wrong snapshot, but 91 suspect ones (121 before the relaxation) and withheld buses.
