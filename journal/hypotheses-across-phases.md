# Hypotheses across phases, and error bars for idle loads and hidden sags

All readings are simulated. A case *misleads* if a magnitude is 5 σ and 0.005 pu off outside a suspect zone. The generators are those of `test_phase_errors.py`; *few* keeps a tenth of the voltmeters.
The counts include events that no sensor shows.

| Cases that mislead | f0a576c7 | After |
|---|---|---|
| Lateral on another phase, all voltmeters / few (K32) | 10 / 22 of 48 | 1 / 2 |
| Joint in all wires, all / few (K34) | 3 of 48 / 22 of 53 | 0 / 12. None of the 12 has a rejected reading |
| Opening in a ring of two feeders, all / few (K35) | 11 / 18 of 48 | 3 / 6 |
| One open phase / all phases, few (K36) | 3 / 1 of 48 | 0 / 0 |

## Each change, in this order

| Cause | Change | Its own gain |
|---|---|---|
| A tie's sides had no phase | Sides and findings have the wire's number | Rings 11 / 18 to 1 / 8 |
| A hypothesis acted on one tree | Two trees have no covariance, so one equation can span them without a column. That gives joints and taps in all wires. A moved lateral also needs the covariance of a branch with its parent's bus, which is one product | Laterals 10 / 22 to 7 / 16, joints 22 to 21 |
| The test's joints are up to hundreds of times a short line's impedance | A geometric series of sizes, chosen by their drop | Joints 21 to 18, together with the next |
| A contradicted substation has a wrong busbar, but its other feeders have no rejection | They cover 0.015 pu | Joints with all voltmeters 3 to 0 |
| The lateral was named with probability 1, but the trees lack the mutual impedances | All phases cover three times its shift | Laterals 7 / 16 to 1 / 2 |
| A shift was a posterior mean | It includes 2 σ of a joint's or a tap's size | Joints 18 to 14; taps at their end stop 8 to 5 of 20 |
| A coil's conductor carries a part of its power, and a mutual drop moves power between phases (K37) | Both are offsets of the table | Certain faults of exact sensors, in every placement on one circuit, fell to two causes of 0.12 |
| One side of a closed tie explains a joint, and the estimate spreads it over both | The other side covers the distance of its own table from the estimate. In the balanced mode that widened a flawless network and gained nothing, so it is only per phase | Rings 5 / 8 to 3 / 5 |

The last two rules that stood in for a joint in all wires are deleted, in `phase_labels.cpp` and `alternatives.cpp`.

## False flags

| Cause | Change | Suspect share |
|---|---|---|
| One channel that reads 0 made its whole zone suspect from a probability of 0.01 | The error bars of that conductor cover the outage, up to 0.2 | Preset at scale 0.1: 1.2 to 0.1%. Whole preset, one seed: 3.7 to 1.5% |
| A tap's weight changes after the posterior. With a leverage near 1, its prediction was 2,780 pu off, and its substation suspect | A drop that the other rows cannot predict contradicts nothing | Sparse preset 4.7 to 3.1% |
| Without phasors, the last step of the 8500-node feeder turns a phase by 0.1 rad. That is an error of 1 σ | Per phase, the limit is 2 σ | Sparse 8500-node feeder, three seeds: 20 to 1.1%, with one value at 5 σ |

The whole preset was back at 2.8% after other changes of the estimator, in the same three snapshots. Of that, 2.3 points are `residuals`: clusters of rejections at borders, and subtrees of rejected voltages.
Without the rule on borders it was 2.3%, and no further case misled. That rule stays, since the balanced mode was not compared without it.

## What failed

| Attempt | Result |
|---|---|
| Multiplying the likelihood ratios of a tie's wires, as for an outage (fb6f9362, removed in 93f112ff) | Dense meshes were 77% suspect instead of 0.3%. The free powers of other closed ties probably bias each wire's ratio. It gained one ring of 96. The first cases had only normal meshing; a review found it |
| The positive-sequence impedance in the table | No gain in the rings, and 15% of those without an event were suspect |
| Limiting a shift by its distance from the best competitor | It missed a tap that only the estimate had absorbed. The limit now ends when all errors of the model together exceed 0.5 |
| Withholding an `inferred` bus that may be dead | 31 buses of a sparse network lost their value |

## An outage of one or two metered loads

Idle loads read alike, and a flag would mark every idle dead end. So those buses keep their value with a σ of |V| / 4.5. That concerns 0.02 to 0.05% of the conductors under field conditions, and up to 0.7% with sparse metering.
On 3,600 seeds of the event scorer, with the changes above, the misleading scenarios fell from 0.8 / 2.2 / 11.0% to 0.3 / 0.8 / 10.5% for dense / sparse / SCADA metering. False flags (2.2 / 2.0 / 2.7%) and named causes (91 / 58 / 33%) did not change.
Three quarters of the outages behind only a head sensor still mislead: they read like a lower load level.

## A sag that a voltmeter hides

Random chains have sags down to 0.8 pu, and one voltmeter with a gain error of 2 to 40%, mostly positive. The counts are of errors over 6 σ.

| Option | Only voltmeter, at the source (181) | At the end, behind unmetered loads (184) | Only voltmeter, at the end (162) | Cost |
|---|---|---|---|---|
| Before | 32, up to 11.7 σ | 23, 17.7 σ | 33, 16.9 σ | |
| The row covers 2 σ of its prediction, not 1 | 0 | 13 | 7 | 12 tests failed: currents widen, so metered overloads of 10% are no longer significant, and inferred buses are withheld |
| **Only for predictions wider than 0.03 pu. An island's only voltmeter doubles the published σ of magnitudes** | 9, 7.4 σ | 19, 13.5 σ | 15, 8.4 σ | Those error bars are twice as wide |

So this is only reduced. What remains are sags of over 0.13 pu, or loads far beyond their priors, with a gain error that cancels them. Covering those means ignoring the sensor.
The only voltmeter was first recognized by the variance of its prediction. The checker's reference then disagreed, probably because measured losses show a little of the level. Both now count the readings.

## Three seeds

| Seed | Diagnosis |
|---|---|
| Scorer, 843750 | A joint of 0.017 pu that the voltmeters hardly show. It no longer misleads, though no joint is listed |
| Scorer, 843842 | An outage behind a head sensor, for which a transfer was more probable. Covering outages from a probability of 0.05 leaves 1 of its 15 wrong values |
| Per phase, sparse, 904 | One transformer's secondary is 0.025 pu low in all phases, which is one tap step, and the estimate misses it by 5.1 σ of the prior. Its sensors were not examined |

## What stands in the way

A feeder's hypotheses move only its own error bars, its tied neighbors' and its substation's. A joint also pulls the voltage level of the next substation (K77). The factor would have to carry the shift of its head under each probable hypothesis. [bus-shifts.md](bus-shifts.md) has the design that was built instead.
