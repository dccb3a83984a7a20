# A reference for the error model

## Problem

The promise checker compared estimates with unregularized WLS, and a degraded estimate only by its median sigma. In one sweep
over stale feeders, 743 cases had a bus whose sigma was off by a factor of 2, and the median showed 185. The estimator now has
tolerances, priors and fault mixtures, so WLS is no oracle for it any more. The reference was extended from `docs/estimator.md`
alone, without reading `src/estimation`.

Unless stated, figures are the range of published sigma / reference sigma over all buses of 8 snapshots of the 800-bus preset (seed 1,
with switching). Times are from a shared machine.

## Formulation

- The series currents are unknowns, as on the page. No coefficient is then a large admittance, and the row and column scaling
  that short cables needed in [the first reference](reference-estimator.md) is gone. Plain WLS still matches the three stored optima to 1e-9 pu.
- Every equipment error is one column of a square root of the covariance. The same columns give the 2 by 2 blocks, the noise for
  sampled sigmas, and the leave-one-out test of taps and shunts.
- The dense null space stopped at 2,500 buses. Sparse elimination modulo a prime takes 0.06 s at 800 buses, and also runs at 40,000.
- All 800 exact sigmas take 0.1 s, so the median is gone. At 40,000 buses, 4,000 of them take 60 to 100 s.

Deleted with the goal of matching WLS on barely determined flows: the regularized solver, the cost comparison, the second solve from the truth,
five kinds of alternative status, and the chi-square tests against the Cramér-Rao bound. With priors, every random network has an optimum,
so all are compared with it; before, 30% were exempt in one pass.

## What the comparison found

With no impedance tolerance and no tap faults, the first run agreed to 0.1% in every sigma. Turning one tolerance on at a time
located the rest.

| Difference | Cause | Result |
|---|---|---|
| 0.94 to 1.27 on clean input, and up to 2.6 with `tap_fault` 0.01 | A zone sees its tap through few voltages, and kept a variance for an ordinary residual | gridse: a dead band for checked taps. 0.996 to 1.001 |
| 0.40 to 1.08 with `impedance` 0.12 alone | The reference summed injection variances from the leaves for `v`, and ignored flow readings | Reference: a lossless flow problem per feeder. 0.94 to 1.18 |
| Up to 1.44 at the starting tolerances after the cap on `v` was doubled, but 1.005 with one zone per feeder | Two wrong guesses about ties came first. The feeder had no tie: gridse counted each branch between two zones as a loop | gridse: fixed. 0.97 to 1.07. At 40,000 buses under field conditions the median had been 1.20 |
| 9 buses `estimated` instead of `magnitude_only` behind two rejected loads | A marginally rejected load still counted in gridse's rank analysis: without that sensor, gridse agrees | gridse: one verdict for both |
| 0.53 to 1.47 on random networks | The reference counted de-energized loads in the priors | Reference: fixed |
| `magnitude_only` instead of `estimated` in 2 of 100 random networks | Under load, a global current fixes its bus's angle | Reference: a random coefficient for that angle. No status differs in 300 networks |
| Up to 1.68 behind a head branch on random networks | gridse took `v` from the substation, to which the branch is a tie | gridse: the smaller `v` of both feeders. None of 800 networks misses 30% |
| Up to 2.2 with stale feeders on a dense mesh of 200 buses, and 1.00 to 1.05 with `--converge` | The linearization point of one pass | gridse: the prior of a flow into a stale zone is a quarter of the capacity. 82 of 765 subsets missed 10% before, and 8 after |

Over 5,100 subsets of stale feeders on ten new seeds, 39 still have a sigma that is off by 10 to 17%. In five of the six networks, the worst subset agrees
once `tap_fault` is 0, so the cause is a zone's own doubt of a tap. In the sixth it agrees with `--converge`.

## Limits of the comparison

[Listed weights](listed-weights.md) later replaced this design.

The cluster publishes which sensors it rejected, but not the weights of rows in doubt. Three ways to allow for them:

| Option | Outcome |
|---|---|
| Repeat Bayes' rule centrally | Done for taps and shunts. It cannot match, because a zone decides alone: 0.69 to 2.6 before the dead band. At 40,000 buses on clean input the smallest ratio is still 0.47 |
| One wide limit | It would have to be a factor of 2. Counting a zone twice changes sigmas by less |
| Bounds that hold for any weights | Chosen |

A posterior variance grows with every row's variance. So the solve without any fault is a lower bound. Freeing every tap would be an upper bound,
but one that hides a uniformly inflated sigma. The comparison frees only a tap across which the ratio steps by 0.5%; a test shows that
a further uniform 5% is then reported.

In 4 of 150 field cases with missing streams, a dead load meter that nothing could convict left one sigma 31 to 34% above that bound. So the bound also gives
even odds to each injection that is rejected or 2 σ from its prior.

Removing a row with the normalized residual r moves a value by r times the root of the variance that it gains, and a smaller
change of its weight by less. A kept row has r below about 6. That gives the term `6 σ √|k² − 1|`, which vanishes where the sigmas agree.

On an exact model the limits are those of release 0.1.0, now for every bus, and the allowances of 0.5 σ and 3 σ for degraded estimates are gone.
The limits of an inexact model, 1 σ and 30%, are empirical. The preset under field conditions reaches 0.5 σ and 8%. Random networks with zones of 2 or 7 buses reached
51% before the fix of the loops. Every planted fault is still found, and so are two new ones: a single sigma wrong by 10%, and a single wrong status.

## The baseline

"WLS of the good sensors" first used the estimator's fitted priors, with the whole network as one feeder. gridse was then 2.4 times worse
with missing streams and 1.39 times with gross errors, because that baseline learned the level of a silent feeder from the others. That is
accuracy that gridse could still gain, but it is not WLS. With the fixed prior 0.7 S ± |S| the ratios are 0.94 and 1.12.
