# Observability and barely determined directions

## Problem

Rows range in norm from 10 to 1e12, so no tolerance on a pivot separates rank from rounding. Worse, neighboring zones linearize
at different points, so a rotation that is exactly free in each looks weakly determined once their factors are stacked.

## Rank in a prime field

The same elimination tree runs over the integers modulo 2^61 - 1, on the no-load network with a pseudo-random admittance per branch.
Free unknowns are fixed in the numerical elimination, one per null dimension, which also removes the spurious information. The way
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

`--converge` halves the damping with each pass. Down to 1/20 it gave errors over 7 σ in 24 networks: at an optimum with absurd
flows the nonlinear terms "determine" voltages, and sigma shrinks a hundredfold. It now stops at 1/10, and discards a pass that
fits worse or moves a magnitude by 4 σ from the first.

## What still differs from the reference

Inspected cases were of three kinds. Not all 14 status differences were inspected.

- The reference calls a null-vector entry below 1e-6 zero. Behind a 1 m cable it is about 1e-7, and the exact analysis withholds
  the bus (seeds 236, 347).
- A sigma depends on an undetermined flow through the Jacobian, by up to a factor of 60 (seeds 746, 830).
- The prior shrinks a value by up to a few σ (seeds 226, 285).

Not tried: a dense null space in exact arithmetic as the reference, which would settle the first kind.
