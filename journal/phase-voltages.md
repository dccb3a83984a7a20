# Per-phase voltages in the balanced estimate

## Earth faults

0.3.0 dropped a phase below half of the largest and averaged the others. That is right for a blown fuse. An earth fault in an
isolated network raises the other two phases instead, at every sensor alike, so nothing contradicted 1.32 pu for 1.008.

| Input | Rule | Why |
|---|---|---|
| Three phasors | Positive sequence | As before |
| Two usable phasors | Their difference, divided by √3 | The line-to-line voltage is right for both a fuse and an earth fault |
| Three unequal magnitudes | The circumradius of the equilateral triangle whose corners have those distances from the neutral | Exact for any displacement below the phase voltage. Their mean is 0.04 pu off at 45% |
| The same with a low phase | That, or the mean of the other two, whichever is nearer to 1 pu | The same magnitudes fit both causes, at voltages over 20% apart |

I first kept the sensor's variance for the circumradius. A review found errors of 2.85 sigma (RMS) with the faulted phase at 0.2 pu, where the formula
is ill-conditioned. Its variance is now propagated numerically.

The last row is a guess between two states, and so is a displacement beyond the phase voltage. Both count as unbalance, so the zone is suspect.

## Unbalance

A meter on one phase counted as a meter of the balanced voltage, with its own sigma. On real feeders, good meters were then
rejected and whole feeders suspect for `residuals` or `switch_state`.

| Option | Outcome |
|---|---|
| A learned tolerance for unbalance | It would give balanced networks their accuracy back. But it is one number for all feeders, and the estimator per conductor will replace it. Not built |
| A further sigma of 0.03 pu for one phase, and for two their own difference | The 8500-node feeder kept 38 of 39 rejections. Its meters have two magnitudes: the legs of a center-tapped transformer, which agree, and are on one phase |
| **0.03 pu for one or two magnitudes** | Chosen. An operator who knows that the phases are equal declares a symmetric sensor |
| Flag a zone if one meter is 0.01 pu and 4 sigma from the estimate | EPRI Ckt5 had 3 of 57 zones flagged, although many meters were 2 to 3 sigma off |
| **Flag it by the χ² of its single-phase meters together** | Chosen: 12 of 57 |

Balanced reductions of public feeders, with correct voltmeters of 0.2% at a fifth of the loads, and OpenDSS's solution as the truth:

| Feeder | 0.3.0: rejected values; suspect zones | Now: rejected values; zones whose own meters show it |
|---|---|---|
| IEEE 8500 | 39; 96 of 96, for `residuals` | 0; 23 |
| EPRI Ckt5 | 0; 57 of 57, for `residuals` | 0; 12 |
| IEEE 123 | 1; 0 of 3 | 0; 2 |

Marking only those zones would leave 73 zones of the 8500-node feeder unmarked, with 40% of its buses having all phases within 2 sigma. So
the finding marks the whole feeder, as every other one does. The cost of the wider sigma is that the balanced value follows the meters less: the
lowest of that feeder is 0.964 pu instead of 0.953, for a lowest phase of 0.926.

The reason `unbalance` is given only to a zone that has no other, so it hides no wrong switch. It does not stop the calibration.

Only voltage meters are judged. Per-phase powers show an unbalance of the currents, but its effect on the voltages needs the
zero-sequence impedances, which is the work of the estimator per conductor.
