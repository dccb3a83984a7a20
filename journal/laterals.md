# Laterals: a second solver for radial subtrees

## Problem

After [the first round of tuning](estimator-speed.md) the preset took 62 ms, 290 ms with 2% drop-outs and 570 ms with 2% gross errors.
The QR and covariance kernels were 43% of a clean pass. With drop-outs they ran the equivalent of about 14 eliminations, and most zones
rebuilt their elimination tree in every snapshot.

## Options

| Design | Decision |
|---|---|
| Fronts of one shape across SIMD lanes | Not built. It needs fronts from many zones at once, row pivoting per lane and gathers, and it would leave the other 57% |
| Covariances without square roots in the general solver | Not built. It takes a quarter of the multiplications, but residual variances of 1e-6 would cancel |
| A factorization or residual variances cached at the flat start | Not built. Sigmas would be off by several percent, and any changed sigma would cost an extra elimination |
| Explicit fused multiply-add | Not built. It saves a third of the kernel's instructions, but virtual CPUs without it would need libm's emulation to give the same bits |
| **A Kalman smoother in 2 by 2 blocks on the subtrees without a border** | Built |

The earlier entry had dismissed the smoother because flow sensors keep too many buses in the QR, and because its covariances are not
square roots. Both objections go away in a mixed form: injection errors as covariances, other readings as information, and
the step across a branch as the unknown. Merging children is then an addition, a zero injection needs no heavy row, and an injection's
residual variance is a product instead of 1 minus a leverage. A flow reading is one more term of information. Of the zones' 37,000
interior buses, 7,000 remain in the QR.

The form cannot hold an unmeasured injection, whose variance is infinite. During the search for the linearization point and for bad data such an
injection has a prior of 0.3 pu of voltage drop, so the structure does not depend on drop-outs or rejections. A joined feeder then
moves the paths to those buses into the QR, once, and all published values come from that exact problem.

With the laterals switched off, magnitudes differ by at most 2e-8 pu on the preset and with 2% drop-outs, and sigmas by under 0.1%.
One snapshot with 10% drop-outs differed by 3e-3 pu at the same RMS error; that was not traced.

## Each change

CPU time of the pass in ms, before and after, limited to AVX2. The machine had a load average of 20 to 50, so both programs ran
at the same time on one core, once. The rows therefore do not chain.

| Change | Preset | Dense meshing | 2% drop-outs | 2% gross errors |
|---|---|---|---|---|
| Laterals without flow sensors or unmeasured injections (7d69463) | 116, 105 | 89, 84 | 389, 322 | 900, 744 |
| [Several removals per round](bad-data.md#rounds), no new linearization point after a small one, and tap trials only near unexplained rejections (3901282) | 66, 65 | 88, 88 | 309, 302 | 491, 369 |
| Flow sensors and injection priors in laterals; at most two rows per bus for voltage readings and priors; one pair of damping rows per branch. Timed before lateral flows counted toward a second iteration, and together with 34ea8b9 | 64, 56 | 86, 80 | 256, 170 | 467, 338 |
| Temporaries from a free list, cached joined terms, a branch-free median (1a25ee6) | 69, 67 | 96, 94 | 210, 204 | 310, 291 |
| Transparent huge pages, for `gridse estimate` only (63d90d2) | 48, 44 | 71, 67 | 141, 132 | 239, 230 |
| The sweep sends measured through flows to the borders. Before, 46% of the zones eliminated twice (63d90d2) | 44.6, 43.5 | 69, 68 | 148, 147 | 214, 214 |
| Covariance rows in panels of 16, and shortcuts in the report and the symbolic analysis (447edfe) | 47.4, 46.1 | 68, 67 | 144, 141 | 237, 235 |
| The root in two eliminations instead of three; alone, 3.1 to 2.4 ms | 50.7, 50.3 | 90, 86 | 159, 158 | 348, 347 |

Ending a weak level's steps at 1e-3 pu instead of 1e-5 moves no magnitude by more than 2e-5 pu. It was not timed alone.

## Result

Five alternating runs on an otherwise idle VM with AVX2, whose host was not idle. `solve_ms` is the median of three warm snapshots.

| Figure | f0a21ed | bc63c56 |
|---|---|---|
| Preset, ms | 66, 68, 62, 63, 64 | 50, 70, 74, 53, 50 |
| Dense meshing, ms | 86, 110, 84, 88, 86 | 74, 98, 71, 76, 78 |
| 2% drop-outs, ms | 297, 321, 288, 290, 306 | 160, 228, 167, 167, 167 |
| 2% gross errors, ms | 543, 793, 547, 556, 601 | 233, 308, 236, 240, 233 |
| Preset, first snapshot, ms | 177, 235, 176, 178, 187 | 86, 125, 128, 113, 104 |
| Preset from file to file, one thread, s | 0.54, 0.77, 0.54, 0.54, 0.57 | 0.39, 0.44, 0.36, 0.36, 0.43 |
| Ratio to power-grid-model, preset | | 8.4, 9.2, 10.5, 10.0, 10.3 |

So ten times the peer holds in the median, without a margin. An earlier series of runs at 3c75add was noisier still: the preset took 83, 62 and 119 ms
before, and 92, 49 and 73 ms after.

## What failed

| Attempt | Result |
|---|---|
| A much larger jemalloc thread cache | 3% faster on the preset, but 5% slower with drop-outs and 3% with gross errors |
| Skipping rows with a zero in the reflected column | 2% fewer instructions, 30% more mispredictions, up to 3% slower |
| Another order of additions in the covariance kernel, against register spills | No change |
| Starting a feeder from its zones' chained voltages, to eliminate once | Up to 6e-4 pu off, and clean zones became suspect |
| Fewer damped steps where injections are unmeasured | Some sigmas changed by a factor of 3, and 177 statuses in 6 snapshots |

Two bugs reached the main branch. The prior was applied twice at junctions, which moved the linearization point. And for half an hour the
partition read beyond an array if a bus had two flow sensors, which crashed at random. The system tests passed with both.

A remaining difference of 36% in some sigmas looked like lost precision in the new solver. It came from the QR: a weak pivot got a prior
of 100 pu that overrode the intended one, so sigmas depended on the elimination order. Removing that corrected a status in random network 798, but raised
the largest error in network 379 from 3.2 to 6.7 σ.

Wrong guess: that a lateral bus would cost a fifth of a QR bus. It takes a tenth of the instructions of a five-bus front, but half
of the mean front's time. Its 256 bytes are written once and read again after the whole network has passed through the cache.

## Roofline

The first estimate assumed AVX-512 and left out the readings. This one counts the preset's operations under Callgrind, and assumes 3 GHz
and two AVX2 multiplications per cycle.

| Part | Bound |
|---|---|
| 1.0 million row updates of 16 columns, 4 cycles each | 1.4 ms |
| 280,000 row products in covariance roots, 8 cycles each | 0.8 ms |
| 30,000 lateral buses, about 100 cycles each for one elimination and two covariance passes | 1.0 ms |
| 79,000 readings, about 8 divisions or square roots of 5 cycles each | 1.1 ms |
| 1.6 million misses of a 1 MiB cache, at 22 GB/s | 4.6 ms |
| Sum | 9 ms |

**The goal of twice the roofline is missed.** The pass executes 330 million instructions, which is 27 ms at four per cycle. A third of them are
in the QR and its covariance. The rest is spread over the laterals and some 25 loops over the measurements, and the allocator takes 8% of the time.
Getting near the bound would take measurements stored by column and processed in SIMD lanes, in one arena per feeder.
