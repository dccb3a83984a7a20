# The estimator per phase

The goal was one estimator for both modes. [Its manual](../docs/three-phase-estimator.md) has the accuracy.

## A conductor is a bus

| Option (only the last was built) | Verdict |
|---|---|
| A second estimator | Every mechanism twice |
| A variable with three complex components | Most buses of real feeders have one or two phases, and every mechanism would need block forms |
| **Expand the plan: a conductor becomes a bus, a wire a branch, a leg an appliance, a channel a sensor** | Zones, factors, the pass, bad data, priors and the table run unchanged |

`src/conductors` expands the plans, and `grid/couplings.h` holds what a scalar branch cannot express: mutual impedances, coils and legs between conductors. Rows get them as further terms.
The balanced output stayed bit-identical on a 10,000-bus field case, with and without `--keep-bad-data`.

The rank analysis needs exact coefficients. A term has a share in twelfths of Q(√−3), which covers delta, zigzag and center taps.
The table of hypotheses needs a scalar tree. It takes each wire alone, with the coupled drop as an offset that is uncertain by 20%.

## What went wrong

| Attempt | Result | Replacement |
|---|---|---|
| One frame per feeder, as in the balanced mode | The angles between the phases at the head are guessed. The 8500-node feeder without phasors was 5.9e-5 pu off, and 19% suspect in one field seed | A polar map for each phase, and a start from the loaded angles: 2.5e-5 pu, none suspect. The map alone gave 7.3e-5 |
| That map on three-wire feeders | 3.7e-4 pu in zones of one bus | Only feeders with loads to ground use it |
| Free angles between the phases at a feeder's root | European LV feeder: RMS error 4.4e-4 to 9.6e-4 pu, coverage 47 to 75% | Steps damped at 0.005 rad: 1.8e-4 pu, against the centralized 1.6e-4 |
| The balanced limits for clusters of rejections at a border | The 8500-node feeder was 80 to 100% suspect, since its borders have thousands of channels | The expected number of faults is discounted |
| No table | Of 24 openings, 22 left a misleading value, and 18 of 24 open phases | The table per wire |
| An open conductor reads 0 | Loads between phases feed it, at about half its voltage | Below 0.7 pu supports an outage |
| PGM's asymmetric Newton-Raphson as the reference | It does not reach the optimum: a cost of at least 15.8, against 13.8 | gridse's own `--converge --keep-bad-data`. PGM's 17 validation cases and the power flow check it independently |

## Unreported events

Each count is of 24 cases (8 seeds of the IEEE 123-bus feeder, SMART-DS P4U and a small preset) that left a magnitude 5 σ and 0.005 pu off outside a suspect zone.
The second column keeps a tenth of the voltage sensors. The counts include events that no sensor shows. No case without an event was suspect.

| Event | All sensors | Few |
|---|---|---|
| Opening | 0 | 6 |
| Open phase | 0 | 5 |
| Wrong tap | 0 | 2 |
| Wrong phase labels of a sensor | 0 | 0 |
| Bad joint of 0.03 pu in all three wires | 2 | 15 |
| Lateral on another phase | 3 | 7 |

## What remains

- A joint in three wires is three hypotheses, so it pays its prior three times. A rule covers it: a common error in all phases of a voltage sensor makes its zone suspect. Without it, the counts were 5 and 16. Two phases were not enough: gain errors then made 4% of a field case suspect. A lateral on another phase has no hypothesis.
- The whole preset is 3.2% suspect, against a target of 2%. Most of it is single channels that read 0 or low, where an outage is indeed probable. Widening only those conductors was not tried: an `inferred` one cannot exceed 0.05 pu.
- Small feeders have twice the centralized error, probably because they have too few readings to learn their tolerances.
- A snapshot of the preset takes 2.1 to 2.6 s on one busy core, and the target is 1.5 to 1.9 s. The profile is flat: QR 30%, the table 15%.
