# Feeders without a voltage reading

## Problem

Such a feeder linearizes at 1 pu, and only the substation coordinator learns its true level `k`. The factor was linear in voltages and currents, with a correction that
assumed every current to be a constant-power load's. Three patches covered the rest: a floor of up to 1% on the standard deviation of every power reading, a fixed level in coordinators, and
a prior with a fixed mean in zones ([error-model.md](error-model.md#feeders-without-a-voltage-reading)).

With voltage sensors only at its sources, noise-free `lv_schutterwald` (`k` = 0.93) was still 1.7e-3 pu off. On the preset, the start sweep had a feeder's profile
right to about 0.3%. The zones then moved to between 0.94 and 1.075 times the final level, each after the noise of its own measured losses.

## Chosen: evaluate the factor in powers and squared voltages (`cef3a76`)

A power is homogeneous of degree 2 in the unknowns. So the same matrix is also a linearization at `u / k`, if the receiver evaluates it at the step
`conj(k) u − u₀ (1 + |k|²) / 2`. That needs no further elimination, and all three patches are deleted. Each row includes those above it.

| Change | `lv_schutterwald`, largest error with a voltage σ of 1e-2 and of 1e-4 pu | Preset 31, largest error |
|---|---|---|
| Before | 1.7e-3, 1.5e-4 | 1.7e-3 |
| The new step | 1.2e-3, 8e-6 | 2.4e-3 |
| No floor and no fixed level | 1.8e-3, 8e-6 | 1.4e-2 |
| Sweeps discard the step of an unmeasured level, and a coordinator scales its children to one start level | 1.8e-3, 8e-6 | 1.1e-3 |
| The curvature of the losses | 2.4e-4, 1.7e-5 | 1.1e-3 |

`--converge` also gives 1.1e-3 on the preset. Its zones and feeders now take 973 sweeps with source voltages only, and 975 with all sensors.
Of 1,500 random networks, those that miss a limit of the exact model went from 4 to 1. Field accuracy is unchanged: an RMS error of 9.05e-4 pu before and after the first four rows on ten networks of 8,000 buses
under `field`, and 2.09e-3 before and 2.08e-3 after all on twenty under `harsh`.

## What failed

- **An inconsistent start.** The new step is a product of two unknowns. With feeders at different levels, the substation coordinator's first sweep had flow residuals of 0.3 MW and rejected
  good taps, which kept a σ of up to 0.04 pu. That is the third row.
- **The new step for every factor.** A voltage reading is linear in `k` and not in `k²`. Under `--keep-bad-data --converge`, random network 1317 then diverged. A factor with
  a voltage reading is now only rotated.
- **Deferring current readings** (`bd137df`, removed in `39320cf`). A current is of degree 1, so it keeps an error of `(k − 1)² / 2`. That biases the preset's level by 1e-4 pu, or 0.17 σ, and
  random network 822 (`k` = 1.07) by 6e-4 pu, or 0.2 σ. Sending those rows up removes both. But with a current sensor on every fourth line, one run took 25 s instead of 0.57 s.
- **A wider prior under `--keep-bad-data`.** 16 of 416 random networks miss the plain reference, and 14 did before. In those examined, voltage readings at the ends of short lines determine a flow less well than the damping prior
  of 30 capacities. A prior of 1,000 capacities fixes six of eight, and makes network 597 worse. At 10,000 that one diverges.

## Left

`case118` with one voltage sensor withholds 113 of 118 buses. Its readings cannot show that the model is exact, so the starting tolerances hold, and σ exceeds 0.05 pu. Declared exact, all
buses are within 1e-13 pu.
