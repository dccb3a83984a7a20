# The speed of one pass

## Problem

At `baseline` one thread took 249 ms for the preset, half of power-grid-model's time; the goal is a tenth. The profile had 28% in
Householder reflections, 9% in triangular solves, 7% in the exact rank analysis, and a long tail. Each zone ran 2.8 eliminations and
two covariance passes.

## Roofline

| Part | Bound |
|---|---|
| One elimination. 40,000 fronts of 3 buses take 1.43 ms with one front per AVX-512 lane (measured). A third of the preset's fronts have 4 to 7 buses, which about doubles the operations | 3 ms |
| Two covariance passes, each about half an elimination | 3 ms |
| Coordinators, a quarter of the zones' row operations | 1.5 ms |
| 25 MB kept between the ways up and down, written and read at 20 to 24 GB/s (measured) | 2.3 ms |
| Sum | 10 ms |

## Changes

Times are for the estimator alone, on a machine with a load average of 30 to 60. Its speed varied by a factor of two from minute to
minute, so each row compares two programs in adjacent or simultaneous runs, and the rows do not chain exactly.

| Change | Before, ms | After, ms |
|---|---|---|
| Rows as SIMD panels; a bus keeps its column from front to front; roots and rows are reduced only when they overflow; the structure is cached; the diagnosis runs only after a failed test. Written together, so not timed apart | 289 | 101 |
| Damping only the border, so that the last iteration is the final elimination (2.8 eliminations per zone become about 2), with one loop for a reflection and the next column | 32% in the kernel | 24% |
| Prefetching a zone's arrays | 79 | 64 |
| A feeder with one zone uses that zone's level | 64 | 63 |
| A radial sweep as the first iterate (1.3 to 1.4 eliminations per zone) | 62 | 56 |
| Roots in reused storage that siblings share; the substation reuses its posterior | 81 | 71 |
| Conditionals without padding | 91 | 88 |
| Voltage readings outside the covariance kernel | 66.8 | 66.4 |
| Releasing each feeder right after its way down (`solve_ms`, best of eight) | 54.5 | 52.7 |
| With 2% gross errors: rank only for the final rows, one tree for all trial solutions | 998 | 739 |
| The border problem of 4 million buses: a start from the factors' phasors, 3 eliminations instead of 7 | 640 (5 eliminations) | 240 |

## What failed

| Attempt | Result |
|---|---|
| Panels as arrays of registers | g++ stored the accumulators on every iteration. Two recursive halves stay in registers |
| Roots of 16 columns instead of 32 | No gain: the reductions cost what the narrower rows save |
| 3 or 10 surplus rows instead of 6 | No measurable difference |
| Keeping a linearization point within 0.03 pu of the local estimate | Voltages were as accurate, but standard deviations were off by up to 3%. A fault test's limit of 2% caught it. At 0.012 they are within 0.9% at p99 |

Wrong guess: that AVX-512 would make padding free. This CPU multiplies at most one 512-bit vector per cycle, so a 7-column row in
a 16-column panel costs twice its arithmetic.

Running the way down twice in a row halves its time (18 to 10 ms), even after prefetching. Cache misses and mispredicted loop
exits are therefore a third of the pass; no hardware counters were available to separate them.

## Designs that were estimated and not built

| Design | Why not |
|---|---|
| One front per SIMD lane, which the roofline assumes | A zone has about 8 leaves and 25 levels, so a third of the lanes would be busy. Filling them takes fronts from many zones, and then one slow zone holds up the others |
| A Kalman smoother on the tree, in voltages and currents, with 4 by 4 blocks | Borders, flow sensors and phasors keep 9 to 30 of a zone's 61 buses in the QR. By instruction count it saves 10 ms, for a second solver whose covariances are not square roots |
| Reusing the last snapshot's reflections at the flat start | 600 more bytes per bus to load, which costs what it saves, and only while no sigma changes |
| One elimination at the flat start, with measured powers in the Jacobian | Rows are no longer invariant under the rotation of a part of the zone, which brings back [the wrong standard deviations](observability.md) |

## Result and what is left

`solve_ms` on an idle machine with AVX2 only, three alternating runs. The second and third rows used another seed.

| Commit | Preset, ms | power-grid-model, ms |
|---|---|---|
| `baseline` | 247, 349, 289 | 489, 515, 509 |
| ace500d, before this work | 224, 227, 244 | |
| 76434cd, the first four changes | 83, 88, 87 | |
| 3cd7d7a, all of them and [the readings' conversion](offline-speed.md) | 62, 62, 70 | 512, 508, 512 |

That is 8.2 times the peer, short of 10, and 6 times the roofline, short of 2. Dense meshing gave 5.5, 5.7 and 3.6 times.
`MALLOC_CONF=thp:always` saves another 7%, but its effect on a cluster's memory was not measured. Not tried: skipping a zone's own
covariance pass with residual variances cached for its sigmas (about 9%), and root panels that fit AVX2's 16 registers.

| `--zone-size` | Preset, ms |
|---|---|
| 15 | 95, 103, 90 |
| **Default, about 57** | 62, 62, 70 |
| 250, about one zone per feeder | 55, 57, 56 |

The largest zones save a tenth. The default stays, because a stalled or suspect zone then costs a quarter as many buses.

The kernels are now 43% of the pass and the allocator 9%. The rest is some 25 loops over the measurements, none above 5%. A missing
injection makes its feeder join its measurements and iterate, so 2% of drop-outs cost five to six times a clean pass. That is the
largest gap for real data.

[laterals.md](laterals.md) continues from here, and derives the roofline again.
