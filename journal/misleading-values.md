# Misleading values where readings are few or old

## Problem

A value is *misleading* if it is over 6 σ and 0.005 pu off outside a suspect zone. Under sparse metering 0.26% were, and 0.15% under `harsh`; the goal is 0.05%.
Only 99.2% of the buses had a value under sparse metering, and at severity 0.3 more buses were suspect than at severity 1.

Unless stated, figures pool two snapshots of 12 to 18 development networks of 8,000 buses. Those after a slash are of an independent generator.
[docs/estimator.md](../docs/estimator.md#accuracy) has the figures of unused seeds. The changes are `446ad8a`, `fd7165c` and `b94660f`.

## Taps that nothing measures

The guess was that `tap_fault` is learned too low. It was, at 0.1% instead of 3%. But fixing it at the true value changed nothing, not even the sigmas.
That showed a bug: the expected squared error of a tap tended to 0, not to one step, as the other rows said less about it.
Fixing tolerances at their true values, one at a time, also found the causes below.

| Sparse metering | Misleading | Coverage |
|---|---|---|
| Before | 2.6e-3 / 2.1e-3 | 0.922 / 0.938 |
| `tap_fault` fixed at 0.03 | 2.6e-3 / 2.1e-3 | 0.922 / 0.938 |
| The bug fixed, at 0.01 | 7.6e-4 / 5.1e-4 | 0.929 / 0.945 |
| The same at 0.02 | 3.3e-4 / 7.3e-5 | 0.933 / 0.948 |
| The same at 0.03 | 4.6e-5 / 4.2e-5 | 0.935 / 0.949 |
| Learned, with all changes | 1.1e-4 | 0.937 |

The errors are as large as before; only their bars are honest. A wrong step is within 6 σ from a probability of 1/36, so the starting value went from 0.01 to 0.03.
That is also both generators' rate, which favors these figures. At 40,000 buses, where the readings outweigh the starting value, the share is 2.9e-4.

A tap behind one voltage sensor, or behind held ones, is hardly ever rejected, so the share of rejected taps tends to 0. A plain EM step would move only by the fraction of taps that can be tested, and was not built.
A tap now counts as `(q − p) / (1 − p)` of a fault or as `(p − q) / p` of a good row, for its prior `p` and posterior `q`. The fixed point is that of EM, and a tap that nothing measures counts as nothing.
A fault rate of 3% gives no fault among 30 taps in 40% of the networks, so the starting value counts as 33 taps. It counts as one where the model seems exact, which keeps a coverage of 0.960 there.

## Held voltages

Under `harsh`, `ratio` was learned as about 0.0018 instead of 0.0029. The mean drift of a section's held voltages and the ratio of its transformer enter the likelihood only as a sum, and the drift was overstated.
It added standard deviations along the path, treated separate laterals as moving together, and took a forecast's sigma for a change over time.

| `harsh` | RMS error, 1e-3 pu | Coverage | Misleading |
|---|---|---|---|
| Before | 1.97 / 2.15 | 0.885 / 0.885 | 1.5e-3 / 2.3e-3 |
| `tap_fault` fixed at the truth | 1.87 / 2.02 | 0.855 / 0.874 | 5.7e-4 / 4.3e-4 |
| That and `ratio` | 1.54 / 1.82 | 0.949 / 0.954 | 6.3e-5 / 3.6e-5 |
| That and the common errors instead | 2.30 / 2.34 | 0.924 / 0.915 | 1.1e-3 / 9.4e-4 |
| All learned, with the drifts' covariances along the tree, summed over a section | 1.66 / 1.99 | 0.908 / 0.890 | 1.8e-4 / 1.8e-4 |
| Without the forecasts' sigmas | 1.43 / 2.01 | 0.934 / 0.907 | 6.3e-5 / 1.4e-4 |
| Summed over the feeder (chosen) | 1.46 / 1.94 | 0.934 / 0.914 | 6.3e-5 / 1.0e-4 |

It has two costs. Under `held` alone, coverage went from 0.924 / 0.948 to 0.917 / 0.935. And a faulty voltage sensor that is alone behind its transformer can now pass for a wrong tap:
the largest error under `harsh` went from 0.026 to 0.05 pu, at 2.6 σ.

## Small tolerances

At severity 0.3, `resistance` stayed 0 in 10 of 18 networks, since it needed 3 σ by an information that is deliberately too high. The learner also tried an `impedance` of 0
while its optimum was above the present value, and then needed 4 σ to return. Both rules exist for exact models. They now apply only while the branches may be exact, and coverage went
from 0.924 / 0.917 to 0.947 / 0.950.

| Tried and withdrawn | Result |
|---|---|
| `instrument` also shows that the model is inexact (`446ad8a`, removed in `b94660f`) | Under `bias` alone, 1.29e-4 pu instead of 1.11e-4. No development case had that effect, so the first confirmation seeds found it, and others replaced them |
| On an exact model, `resistance` stays at 2 σ | One of 12 networks kept −0.011, with a 45% larger error. It now needs 4 σ |
| Try 0 for every tolerance below 4 σ, not 2 σ | Clean input 3% better, but `harsh` 3.6e-4 misleading instead of 1.0e-4 |

## Suspect zones without a wrong switch

| Cause | Suspect buses at severity 0.3 |
|---|---|
| Before | 1.07% |
| Taps were not tested [given their angle](error-model.md#what-failed) | 0.49% |
| A row that a feeder coordinator rejects counted twice at the feeder's border. Two rejections are a cluster only at a low `sensor_fault`, hence the low severity | 0.09% |
| A meter that reads 0 is at most 4 σ from its prior, so its zone kept it. The coordinator then rejected three good flows, or named a switch | 0.06% |

The detection of wrong switches did not change with the third row: 134 of 140 under field conditions, and 141 of 141 on clean input.

## Withheld buses

The first snapshots of 24 sparsely metered networks have 383,748 energized buses.

| Feeder's stream | The bus's zone delivered | With a value | Withheld |
|---|---|---|---|
| Up | A reading | 377,523 | 11 |
| Up | Nothing | 1 | 0 |
| Down | A reading of another stream | 1,666 | 0 |
| Down | Nothing | 2 | 4,545 |

A zone without any reading must not have an `inferred` bus. With 1% of the streams down, and 73% of their buses in such zones, at most 99.3% can have a value on average.
So 99.5% is out of reach under that rule. The other 11 were not examined one by one.

## Left

- The largest error under sparse metering is still about 0.1 pu. The four largest on the development networks are within 2.7 σ. Where one was traced, it came from a grossly wrong meter that
  [could be a real overload](error-model.md#what-failed).
- By chance, about one exact network of 8,000 buses in ten starts with a small `ratio`. With seed 1208 that doubles the error of the first snapshots.
- Suspect zones raise a tolerance beyond its starting value only if they outnumber the others by four feeders, which a network of three feeders cannot reach.
