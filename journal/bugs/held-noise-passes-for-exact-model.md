# Overstated noise of held readings passed for an exact model (K112)

**Found by** the final accuracy runs: `harsh`, 8,000 buses, seed 3100. The learner set `ratio` to 0, and 28 to 48 values per snapshot were up to 15 σ off.

**Cause.** A trace of the learner's rounds showed that it decided for an exact model in its first round. `held_voltage` then has its starting value of 0.01 pu, and shrinks by the largest step.
With that much noise assumed, the transformers' residuals are too small, and that counts as support for exactness. The log ratio for `ratio` = 0 in the first round, on seeds 3100 to 3103:

| Conditions | Log ratio |
|---|---|
| `field` | -285 to -180 |
| `field,forecast` | -145 to -74 |
| `field,held` | +2.6 to +9.1 |
| `harsh` | +2.3 to +10.1 |

Most networks refuted the 0 in a later round. Seed 3100 needed more snapshots.

**Fix.** No round decides for an exact model while it shrinks `held_voltage` or `held_power`. Without held readings those never change, and a run under `field,forecast` gave the same output as before.
A rule that both branch tolerances must support exactness would also have passed this seed, where that of the impedances was -0.7. But it is positive by chance for the next seed, so I did not build it.

| `field_conditions.py --scale 0.2 --first-seed 3100` | Before | After |
|---|---|---|
| `harsh`, 10 networks: misleading values | 0.05% | 4 of 240,000 |
| `harsh`, 24 networks: coverage | 94.3% | 95.0% |
| `field,held`, 24 networks: coverage | 95.5% | 95.6% |
| `held`, an exact model, 24 networks: RMS error | 4.06e-4 pu | 4.08e-4 pu |

The 4 values are new: in one snapshot of seed 3103, a 400 V grid with a wrong tap and only held voltmeters is 6.2 σ off. 30 further networks had no misleading value.

**Test.** `test_ratio_errors_stay_within_the_error_bars_under_harsh_conditions[learned]` was an expected failure.

**Still open.** The same runs showed that `calibration.py --tests harsh` has 22 misleading values at seed 3203, before and after this fix, and none without the calibration. The benchmark printed that share without a limit.
It now has one, and the case is K113. Its cause is not known.
