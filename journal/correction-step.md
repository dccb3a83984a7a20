# The correction step

## Problem

Zones estimate alone, and most are not observable alone: they cannot see the power that flows through them, and many have no
phasor. One pass up and down must land where centralized WLS would, on cables from 1 m to kilometres.

## Options known before the code

A NumPy experiment on 38,434 buses gave these largest distances from converged WLS (dense / sparse metering):

| Correction | Distance, pu |
|---|---|
| Average the zones' border values | 1.4e-2 / 5.8e-2 |
| Schur complement of the normal equations | 8.1e-3 / 5.3 |
| Rectangular QR without frame alignment | 3.9e-1 / 2.4e-1 |
| Polar QR | 1.9e-4 / 3.4e-4 |
| Rectangular QR, aligned | 6.4e-6 / 1.0e-4 |

So the step is exact elimination by QR in rectangular coordinates. These were not rerun. The rest of this entry is what the
experiment left open.

## Decisions

**One `Level` for all three levels.** A level has nonlinear measurements, children's factors and a border. A zone has no children
and the substation no border. Linearization, bad data, rank and back-substitution are each written once.

**Alignment as a change of coordinates.** The experiment rotated phasor-free factors onto a neighbor. Here the coordinator maps
its voltages to each factor's unknowns by `w - 1 + j alpha`, with `alpha` the mean rotation. The term `j alpha` is invisible to
rotation-invariant rows and exact for angle rows, so factors with and without phasors need no case distinction, and the coordinator
can iterate on its small border problem. Unknowns are relative (`V0 (1 + x)`), so no matrix is ever rotated.

**Zero injections as rows of norm 1e12, with row pivoting.** Eliminating them in the plan would be faster but is a second
mechanism. `--converge` matches the three published optima to 7e-11 pu, which is their rounding. A fixed norm, rather than a fixed
sigma, keeps the rounding noise of such a row near 1e-4 whatever the cable's length.

**Covariances as square roots.** Across a 1 m cable a row has norm 1e9 and the voltage sigma is 1e-3, so `a P a'` would lose the
residual variance (often 1e-4) to rounding. Reasoned, not measured.

## What failed

| Attempt | Result | Fix |
|---|---|---|
| Start a coordinator from its children's linearization points, joined along measurements | simbench-hv1 was 2.7 pu off: a deferred transformer flow left its two sides unconnected, and the 150° shift was lost | Start from the flat profile, joined along closed branches: 7e-5 pu |
| Damping sigma 0.01 pu, as in the experiment | RMS ratio 1.10 with dense meshing. Zones followed noise in the angle across them, and its square biases every magnitude upward | See below |
| One `alpha` per electrically connected fragment | A barely determined angle leaked into unrelated magnitudes' sigmas (status differences in 18 of 1,000 random networks, against 14) | One per part that measurements connect |
| One `alpha` per part, each wrapped to (-π, π] | RMS error doubled with 10% drop-outs (2.2e-3 against 1.1e-3), when adjacent parts fell on both sides of the cut | Unwrap around the fragment's mean |

Damping of the linearization point, RMS error over the repeated pass's, four snapshots each:

| Sigma, pu | Default | Dense meshing | Sparse, 0.85 to 1.1 pu |
|---|---|---|---|
| 0.01 | 1.019 | 1.103 | 0.999 |
| **0.003** | 1.003 | 1.009 | 0.999 |
| 0.001 | 1.002 | 1.006 | 1.044 (stops before a heavy feeder has moved) |
| 0.003, tolerance 1e-3 instead of 5e-3 | 1.005 | 1.018 | 0.999 |

More local iterations are worse: they only follow more noise.

## Speed

[estimator-speed.md](estimator-speed.md) continues from here. Nothing was tuned yet. A profile of the preset has 20% in the Householder kernel, 10% in the allocator, 6% in the exact rank
analysis, which runs on every snapshot although its input rarely changes, and a long tail. Each zone does two or three
eliminations and two covariance passes, on fronts of run-time size.
