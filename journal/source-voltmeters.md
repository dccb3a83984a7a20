# The error with voltmeters only at the sources

All readings here are simulated.

## The problem

On clean input with voltmeters only at the sources, `benchmarks/peer.py` gave an RMS error of 1.9e-3 pu at 2,000 buses, against power-grid-model's (PGM) 4.7e-4. Per phase it gave 1.8e-3 against 7.4e-4.
Both figures are of seed 7301. **The solver has no bias. The balanced gap is mostly that seed, and the rest is a flaw of the transformer's error model, which remains as K115. The gap per phase was an error of the linearization, and is fixed.**

## Method

Each seed is the preset at `--scale 0.05`, with one voltmeter and five snapshots after the first, reduced as by `peer.py`. PGM 1.13.220 uses Newton-Raphson. The seeds start at 100, and the code is f6a69a79.
The mean signed error on clean input is below 5e-5 pu for every estimator.

| Balanced, 40 seeds | Clean: RMS, pu | Seeds over 1.2 times PGM's | `--conditions taps,transformers`: RMS, pu | Coverage of its 95% intervals |
|---|---|---|---|---|
| PGM | 1.01e-3 | | 5.08e-3 | It has none |
| `--keep-bad-data` | 1.00e-3 | 0 | 5.07e-3 | 28% |
| Default | 1.07e-3 | 6, at most 1.76 times | 4.04e-3 | 99.6% |
| `ratio` and `tap_fault` fixed at 0 | 1.01e-3 | 0 | 4.55e-3 | 93% |
| Default, without the transformers' flow sensors | 2.09e-3 | 34, at most 4.9 times | 4.00e-3 | 99.7% |
| The same with `--keep-bad-data` | 1.01e-3 | 1 | 5.09e-3 | 28% |

So the tolerances of transformers cost 6% if they are exact, and gain 20% if they are not. PGM's 4.7e-4 was a lucky draw of one voltmeter's noise.

## The flaw

In one snapshot of seed 7301, a low-voltage network was 0.030 pu off, with a σ of 0.021. Its tap was in doubt, although no sensor beyond it could show a voltage.

An error `e` of a ratio enters only the branch's drop. The current at the from end stays `I / conj(N)`. In the model the transformer therefore delivers `1 + e` times the power that it takes, and the noise of the
power balance across it seems to measure `e`. A real transformer conserves power at any ratio. In the test of K115, an error of 3% in one flow reading moves the voltage by 0.016 pu.
`share_tap_doubt` weakens a flow at the from end only once the tap is in doubt, and never the balance of that bus.

Voltmeters beyond the transformer outweigh the effect. Without them, the error bars still hold. These are the buses below 1 kV of 20 networks of 4,000 buses, from seed 200, with all their voltmeters removed:

| Conditions | RMS error, pu | That of `--keep-bad-data` | Largest error, pu | Coverage | Beyond 6 σ |
|---|---|---|---|---|---|
| `clean` | 3.5e-4 | 1.5e-4 | 0.015 | 100% | 0 |
| `taps,transformers` | 4.2e-3 | 4.4e-3 | 0.026 | 98% | 0 |
| `field` | 4.3e-3 | 0.6 | 0.041 | 98% | 0.01% |

None of these fixes was built. The verdicts are reasoning.

| Option | Verdict |
|---|---|
| The ratio's error as an unknown, in the drop, in the from bus's balance and in the flows there | Exact. The smoother's coupling has room for the term, but the QR whitens each row alone, and the published weights and the reference estimator assume independent rows |
| A larger independent variance of that balance | The published flows would no longer add up at the bus |
| No test of a tap without a voltage or current sensor beyond it | It removes the large errors, but not the shift within the prior. Each level would need to know the sensors beyond its borders |
| Correct the from end's current by the last sweep's `e` | The gradient still pushes `e`, and the imbalance no longer shrinks |

The first guess was the lone voltmeter's wider variance. It moves no value: declaring `instrument` as 0 left the error of seed 7301 at 1.90e-3 pu, while fault probabilities of 0 gave 5.2e-4.

## Per phase

| 20 seeds, clean | RMS error, pu | That of the mean of the three phases |
|---|---|---|
| PGM | 1.07e-3 | 1.07e-3 |
| `--keep-bad-data` | 1.06e-3 | 1.06e-3 |
| Default | 1.22e-3, at most 1.69 times PGM's | 1.07e-3 |

All of the excess is in the differences between the phases. PGM takes a symmetric voltmeter as three equal readings, and the benchmark's network is exactly balanced.
gridse takes it as the positive sequence, and gives the source an unbalance of 0 ± 0.01 pu.

**The wrong guess** was that the noisy losses measure that unbalance, so that the excess is the price of the prior. But symmetric readings of a symmetric network have a symmetric optimum, and `--converge` had no unbalance at all.
Three steps of the one pass treated the first phase differently, and in a direction that only a prior determines, that was enough:

| Step | Its asymmetry | Now |
|---|---|---|
| Frame | A factor without a voltage reading took its level from the first phase. The map's error then made the flows depend on the differences between the phases | The mean of the node's conductors |
| Priors | The sweeps held the root's first phase more firmly than the others, so the damping at the boundaries turned a common step into an unbalance | Equal priors |
| Start | The residual of a symmetric flow sensor went to its first wire alone. Linearization points were up to 0.08 pu unbalanced, and 39 zones of a flawless network suspect | To each wire |

RMS errors in 1e-4 pu, for eight seeds of 2,000 buses, three of 8,000 and one of 40,000:

| | 2,000 | 8,000 | 40,000 |
|---|---|---|---|
| PGM | 9.9 | 9.7 | 7.4 |
| Before | 11.7 | 14.3 | 24.0 |
| Frame | 10.2 | 12.2 | 22.3 |
| Priors | 11.7 | 14.7 | 25.0 |
| Start | 11.8 | 14.5 | 23.9 |
| Frame and priors | 10.2 | 10.9 | 12.4 |
| Frame and start | 10.2 | 11.8 | 19.1 |
| **All three** | 10.2 | 10.4 | 7.9 |

Single seeds are up to 1.17 times PGM's, in the mean of the phases, where K115 acts. With the preset's own delta windings, which PGM does not solve, the phases of two seeds still differ by 1e-3 and 5e-3 pu RMS, against 4e-3 and 7e-3 before.
Only stray currents determine those voltages to ground. That was not examined.

**Rooftop solar.** With 3 kW on one phase at 30% of the low-voltage loads, per-phase sensors, and voltmeters only at the source, the error was 0.79 to 0.86 times PGM's already before this fix, on ten networks of 800 and 4,000 buses.
So a reported ratio of 1.8 with such generators was not reproduced.

**Test.** `test_symmetric_readings_of_a_balanced_network_show_no_unbalance`.
