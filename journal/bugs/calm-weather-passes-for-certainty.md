# After calm snapshots, held values counted as exact (accuracy-1, K113, limits-2)

**Found by** an independent tester, on SimBench substations whose customers report every 15 minutes.

**How it showed.** After steady weather, a cloud left buses up to 13 σ off, and good measured sensors were rejected. A load ramp and an unreported change of the supply voltage did the same.

**Causes.**

- `common_load` and `common_generation` were learned down to 0, though they describe changes that have not happened yet.
- A held voltage's drift omitted the unmetered and the measured injections, and the supply. `held_voltage` is independent per row, so many held voltages outvoted a measured one even at its starting value.
- `instrument` became 0 on any positive log ratio, while the branches only might be exact.

**Fix.** The two common errors stay at least 0.1 and 0.25. `rows/held_voltages.cpp` gives held voltages their shared drift, and lets only the measured readings of the same snapshot narrow it. `instrument` needs two standard deviations of its own, unless lines or transformers have proven exact.

**Options.** Substations of 30 with a misleading value, after a cloud, a load rise of 60% and a supply step of 0.02 pu. The last column is the preset of 4,000 buses under `field,held`.

| | A tenth of the customers held | All held | RMS error, 1e-3 pu |
|---|---|---|---|
| Before | 16, 15, 28 | 4, 26, 30 | 1.2 |
| All four drifts fixed at their starting values | 0, 0, 0 | 0, 11, 29 | not measured |
| That, with every injection's change | 0, 0, 0 | 0, 11, 29 | 2.7 |
| That, and a supply change of 0.01 pu that each feeder shares | 0, 0, 0 | 0, 0, 0 | 3.4 |
| Lower minimums, and that change only where measured voltages do not refute it | 0, 0, 0 | 0, 0, 0 | 1.9 |
| **Only the common errors have a minimum, and measured flows bound the injections' change** | 0, 0, 0 | 0, 0, 0 | see the cost |

**Wrong guesses.**

- I expected minimums alone to suffice. They did not, and they caused new misleading values: the overstated noise made `ratio` and `tap_fault` shrink to a third, and 186 of 240,000 values under `harsh` were over 6 σ off. Those two no longer shrink while the held voltages' residuals are below half their expectation.
- One median of all held voltages took a wrong tap above a 400 V grid for a change of the supply. Sections now vote.
- An unknown for the drift would be exact, but moves every lateral to the trunk. It was not built.

**K113.** Weak evidence on a tap cut its variance by up to half, although its probability had not fallen. A tap whose step no reading could show now keeps its probability times the squared step. The case fails without that rule, and passes with it.
In a model with exact transformers the rule raised the RMS error by 30%, so it does not apply at `ratio` 0.

**Factors.** With the minimums, the groups' factors under `field,held` had 1.18 MB at 40,000 buses, against 0.27 MB at the values learned before and 1.93 MB at the starting values.
A group now defers at most eight flows, and no distribution transformer's tap if it has a voltage level. At the starting values and 20,000 buses, held meters now make the factors 1.9 times as large.

**Cost.** Ten networks of 8,000 buses. `clean` and `field` did not change.

| Conditions | RMS error before and after, 1e-3 pu | Coverage | Misleading, of 240,000 | Good sensors rejected per snapshot |
|---|---|---|---|---|
| `held` | 0.42, 0.45 | 92.7%, 99.3% | 0, 0 | 0.1, 0 |
| `field,held` | 1.11, 1.49 | 95.9%, 98.2% | 0, 0 | 3.8, 0.03 |
| `harsh` | 1.41, 1.97 | 94.9%, 97.5% | 4, 1 | 2.1, 0 |

The preset's weather is calm, so it shows only the cost. A feeder without held readings pays one scan of their labels. Calibrated, `harsh` has 0.52 times the baseline's error instead of 0.41, above the benchmark's limit of 0.5.
At 4,000 buses a snapshot took 19 to 28 ms instead of 17 to 24 under `field,held`, and 15 to 22 instead of 15 to 19 under `field`. Those are three runs on a saturated machine, and include other fixes of this release.

**Where the cost is.** Nearly all of it is in the 400 V grids, whose taps and ratios only held voltmeters show. Each row removes one term, on six networks of 4,000 buses. None of them is a fix, because each term covers a real change.

| RMS error, 1e-3 pu | `field,held` | `harsh` |
|---|---|---|
| f6a69a79 | 1.18 | 1.37 |
| Now | 1.40 | 1.72 |
| Common errors fixed at 0.02 | 1.38 | 1.46 |
| No change of the supply | 1.30 | 1.66 |
| No drift from the injections | 1.23 | 1.35 |
| No measured flow shows a change | 1.17 | 1.61 |
| A flow's residual and those of the injections add with their signs, so that the losses cancel | 1.37 | 1.72 |
| That, less the distances of the meters that are 4 σ from their priors | 1.26 | 1.64 |

So in calm weather, measured flows often seem to show a change. Faulty meters cause a part of that. The last row was not kept, because one large customer could then hide a real change, and that was not measured.
Most of the remaining ones are above a few small loads, whose own changes pass for a common one.

**Fixed later (K332).** A feeder with one 400 V grid of held voltmeters cannot tell a supply step from that grid's tap, and the vote gave the tap. A significant distance that half of the sections show is now covered at 4.5 σ.
On 60 random small feeders, supply steps of 0.02 to 0.08 pu misled in 16 before and in none now. Wrong taps mislead in none either way, but their RMS error rises from 0.0031 to 0.0057 pu. Calm snapshots are unchanged.
Several such feeders beside one busbar voltmeter were not measured.

**Tests.** `test_held_values.py`, `RaisesCommonErrorsThatAnEarlierReleaseLearnedAsZero` and `KeepsItsFactorSmallIfHeldVoltagesLeaveTheTapsUnchecked`. The reference computes the new variances, and allows the larger ones only where its own residuals show a change.
`test_errors_that_widen_pseudo_loads_raise_their_learned_tolerance` asserted that calm snapshots lower `common_load` below 0.02, which was this bug.
