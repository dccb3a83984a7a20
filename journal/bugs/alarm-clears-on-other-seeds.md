# The seeded test of lost readings passed on only one seed

`test_alarms_last_as_long_as_their_violations_whichever_sensors_stop` had run with seed 1. Seeds 101 to 106 gave 4 wrong clears among 199 alarms, and seed 103 stopped early, with alarms in only 36 of 42 substations.
The code before the [smaller scopes](../alarm-cost.md) gave the same 4.

| Clears | Cause | Fix |
|---|---|---|
| 3 | Rejected voltmeters showed a bad joint or a wrong tap. When other sensors stopped, the estimate accepted them, and blamed the supply. Then they stopped and the others returned, which refuted that. The first snapshot knew better, but its *estimate* had no violation to lose | The rejected sensors of the compared snapshot count too: one of them must deliver |
| 1 | Meters against pseudo values with a sigma of 2%. Readings that differed only by noise gave a loading of 1.87 ± 0.42 in the reduced snapshot and 0.778 ± 0.009 in the present one. So the loss seemed to explain nothing | If no reading has changed by 5 σ, and the reduced sigma is four times both others and reaches the present value, the element stays. A small scope accepts a recovery with a loss only if a reading has changed |

**Failed.** Without the condition on the readings, the second rule held two true recoveries of the unit tests: a repair also removes the contradiction, and so the wide sigma.
With the rule in the full scope only, the small scope cleared the same alarm.

**Remaining.** The second cause is the estimator's: its sigma jumps by a factor of 40 with the noise. If loads drift at the same time, the rule does not apply.
If the only sensor of a violation is replaced by others that never saw it, a repair and a lasting fault behind them read alike, and the alarm follows the violation's own estimate.
