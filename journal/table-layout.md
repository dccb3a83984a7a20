# A cached layout and cheaper scores for the table of hypotheses

All readings here are simulated. This continues [the cost of the table](hypothesis-table-speed.md).

## The problem

One thread should estimate 40,000 buses under field conditions in 90 ms instead of 180. The table, the reports and the error model took 43 to 46% of a pass, and the aim was a third of their time
with the same results. **It is missed:** they take 59 to 69% of their former time.

The machine was shared, with a load average near 60 on 32 cores, and has no hardware counters. So a *unit* here is 1/57 of the `perf` samples of the pass outside these three directories, whose code did not change.
The first pass of a run is left out. A figure varies by about 0.5 units between runs.

## Result

Before (9549eddd) and after, on seeds that were not used for tuning, except in the last two rows. `solve_ms` is the median of each of three alternating runs.

| Field conditions | Buses | `hypotheses`, units | `report` | `error_model` | `solve_ms` before | After |
|---|---|---|---|---|---|---|
| Preset | 40,000 | 30.6 to 18.5 | 9.7 to 7.2 | 3.5 to 4.0 | 254, 240, 251 | 205, 198, 208 |
| Urban mesh | 10,000 | 62.4 to 40.6 | 9.0 to 6.9 | 3.3 to 3.0 | 102, 101, 113 | 82, 88, 88 |
| Sparse metering | 10,000 | 48.3 to 29.3 | 9.7 to 9.5 | 2.4 to 2.8 | 53, 55, 52 | 45, 49, 48 |
| Held values | 10,000 | 30.2 to 16.5 | 7.1 to 5.9 | 2.6 to 3.5 | 60, 60, 63 | 51, 59, 60 |
| Per phase | 4,000 | 22.0 to 13.9 | 4.8 to 3.9 | 2.4 to 2.2 | 110, 118, 101 | 98, 116, 101 |
| Voltmeters only at sources | 10,000 | 43.3 to 22.9 | 6.7 to 5.8 | 2.6 to 2.5 | 65, 57, 68 | 51, 51, 53 |
| Rural, without ties | 38,416 | 21.8 to 11.6 | 9.5 to 7.4 | 3.2 to 3.4 | 157, 154, 148 | 140, 132, 143 |

The error model's code is unchanged, so its column shows the noise.

On 14 such networks, every value, sigma, flag and list of the output is the same. Some probabilities of causes differ, by at most 6e-7 of their value.
720 scenarios with events, a calibrated network and one with stale zones have no difference above 1e-4 of a value.

The layout takes about 70 bytes per node, for as long as the plan. A pass that waits for its correction no longer holds 104 bytes per node. Both are counted from the structs, and not measured.

## What each step gained

Units on the preset. The changes of one row were measured together.

| Change, in this order | `hypotheses` | `report` |
|---|---|---|
| None | 34.0 | 10.1 |
| `TableLayout` has all that depends only on the plan, so a table reads no branch or bus of it (about 3.5 units). An opening or an outage is a `Cut`, scored one per SIMD lane without creating its equations (2). The tree keeps its inverses as columns, and solves several at once (1.5). The screening's lanes give the exact gain, and the supplies are summed once | 23.7 | 10.0 |
| The circuit lists its taps and shunts and the range of each kind of row. Sections without supply are summed only if two zeros lack a live reading below them. The mixture has one array per quantity | 22.6 | 8.5 |
| The bound on joints (below), and forecasts that extend a fit's. This step includes a split of the factorization, which cost 0.5 | 22.2 | 8.4 |
| Without that split. The subset scorer continues its last selection, and a coordinator observes the head once per mode instead of once per pair | 20.6 | 7.6 |
| The common factors share the sweeps of the means, and a tie's columns share one | 20.4 to 20.8 | 7.6 |
| A node's eight unknowns are one AVX-512 register in the solves | 20.2 | 7.6 |

## The bound

For any prior of an anomaly's size, its likelihood ratio is at most that of the best size, `exp(χ² / 2)`. A joint has the log odds -8.8, and a candidate needs -4.5. So a line with χ² below 8.5 has no candidate,
and its up to five sizes need not be created. Per phase, the sum over the wires bounds their common joint. That saves about 1 unit on the preset.

The bound does not help the other anomalies. A tap has log odds above -4.5, so its bound always passes. A sensor has one hypothesis, whose exact gain costs as much as the bound.
And the bound needs the factorized table, so it cannot skip that.

## What failed, or was not built

| Idea | Result |
|---|---|
| Split the factorization into its dependent chain and the rest, so that nodes overlap | 2.8 units instead of 2.4: the intermediate array cost more than the overlap gained |
| Fewer rows in each report | Half the expected gain. Most of a report's time was its first read of the solution, which moved to the next report |
| Omit the sides of a substation toward the heads of its feeders (review-23) | Not built. Whether the other side has that branch as its head depends on that feeder's sources and voltage levels. A flag in the stored plan would make a switching in one feeder change the plans of its neighbors. About 1 unit (estimate) |
| Drop modes of ties that their own feeder finds improbable | Not built, because it changes results: the other side can still make them probable |
| One node per lane in the factorization | Not built. A tree has about seven nodes per depth, and the transposes would take what the lanes gain (count of operations) |
| Skip the coordinators' second solution for metered overloads (1 to 2.3 units) | Not built. Only a feeder with an overload uses it, which the coordinator does not know |

Wrong guess: that most of the table's time is in negligible hypotheses. Creating and screening all anomalies was about 4 of 34 units.

## What stands in the way

The profile of the preset is flat, in units:

| Part | Units |
|---|---|
| Modes of ties: path solves, cuts and forecasts, none above 1.1 | 4.2 |
| Second tables, and the mixture | 3.6 |
| Rows to blocks and anomalies | 3.1 |
| Screening and search | 3.3 |
| Factorization, covariances and means | 3.0 |
| Voltages of the alternatives | 1.5 |
| The coordinators' part | 1.1 |

The table is a second Gaussian smoother of the whole feeder, with eight unknowns per node. With AVX2 it takes about 790 instructions per node, and building its blocks 690 (callgrind).
Nearly every feeder needs it, for the modes of its ties. With sparse metering or voltmeters only at sources, every feeder builds it twice; keeping it would take 1.3 kB per node.
A third of the time therefore needs one smoother for both the estimate and the table, or fewer hypotheses. Both change results.

In an urban mesh, the second table has a pivot for each equation of each loop and closed tie, and the screening and the search are quadratic in their number: 20 of its 40 units.
