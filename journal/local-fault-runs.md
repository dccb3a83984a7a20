# The promise check at 40,000 buses on one host

The check had failed at 00d48c7 and was never repeated (K8, K9, K11, K59). These runs use [`faults.fault_run`](bugs/promise-check-omissions.md): five machines with TLS and
four areas, on six cores of a host whose load average was 70 to 190. So their skips and stale zones say nothing about speed.

    python -m faults.fault_run DIRECTORY --machines 5 --period-ms 2000 --area-size 10000 --solve-every 20 OPTIONS -- --scale=1 --conditions=field GENERATOR_OPTIONS

| Commit | Options | Generator options | Faults | Published, skipped, solved | Result |
|---|---|---|---|---|---|
| 268d9ca | `--rounds 5` | `--switch-every=6 --snapshots=31` | 66 | 54, 10, 24 | [The reference did not converge](bugs/reference-damping.md) once |
| eef4bd8 | `--rounds 40 --seed 2` | `--switch-every=10 --snapshots=41 --seed=28` | 544 | 464, 73, 134 | 13 violations of `voltages`, 12 of `standard_deviations`, 1 of `weights` |
| 4ae06b4 | `--rounds 12 --seed 3 --calibrate --activate-every 60` | `--switch-every=10 --snapshots=41 --seed=29` | 164 | 181, 44, 52 | Passed, with voltages at 7% of the limit. The log had two calibration versions |
| edbae52, independently, on up to 14 cores | `--rounds 38 --seed 505 --calibrate --activate-every 60 --solve-every 40` | `--switch-every=20 --snapshots=41 --seed=505` | 516 | 499, 67, 80 | Passed. The check `areas` had no evidence; a second checker covered it in a run with 463 faults |
| 1f86e7a9, on 8 cores | `--rounds 39 --seed 606 --calibrate --activate-every 60 --solve-every 40` | `--switch-every=20 --snapshots=41 --seed=606` | 530 | 458, 57, 75 | Passed. The check `areas` had no evidence |

On the final source, 4a8ee75b, a black-box test ran the last command with `--rounds 38` and both seeds 707: 516 faults, 465 published snapshots and 59 skipped ones. A second checker found no violation of
the README's five promises in the 237,472 recorded operations. It does not solve estimates, and the promise checker's result for that record is not in this table.

The report prints five violations per check. Those of the second run show two causes, and `gridse estimate` reproduces both from the same readings, so no fault caused them.

| Scenario | Violation | Cause |
|---|---|---|
| 30, with one stream missing | Once, in all three checks | [A gross error of a flow was believed](bugs/extreme-flow-believed.md) |
| 20 | Every 41 snapshots: magnitudes at 1.8 times the limit, sigmas 37 to 54% too large | The prior of a silent 2.8 kW load had widened to the bus's capacity. `--converge` agrees with the reference, so it is the error of one pass. The two values examined are within 0.3 σ of the truth |

## What went wrong

The second run had no calibration in 18 minutes. A round needs six samples in one coordinator, two minutes without an activation, and the run activated a model every 40 s. That left out
the very case that had failed at 00d48c7, and the report's count of 0 was the only sign. `--calibrate` now replays until the cluster is calibrated.

A switching event has two estimates solved, whatever `--solve-every` is. With the default of one in every second snapshot, all are solved, at about 30 s each.
