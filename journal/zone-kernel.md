# Nodes and rows in SIMD lanes

## Problem

With the [error model](error-model-speed.md), the preset took 100 ms on one core under field conditions. Fifteen times power-grid-model's speed would be 33 ms.
**That is missed:** the changes below give about 80 ms.

A profile put 22 ms in the lateral smoother, which held one 2 by 2 block in a register and waited for each product. No other step had more than 8 ms.

## Roofline

A pass has 48,000 nodes and 135,000 rows. A zone runs 1.3 sweeps and one last elimination, each with its way down. The operations below are estimated from the formulas, not counted.

| Resource | Work | Rate of one core | Time |
|---|---|---|---|
| Arithmetic of nodes and rows | About 2,400 operations per node | 47 Gflop/s | 2.5 ms |
| Memory | About 80 MB of rows, plans and partitions, read on the way up and again on the way down | About 20 GB/s | 8 ms |

So the pass is about 10 times its roofline, and memory is the nearer limit.

## What each change gained

The machine had a load average near 40, and whole runs varied by 60%. So the smoother's times are its share of a profile, scaled by a kernel that did not change.

| Smoother | Up and down, ms |
|---|---|
| One block per register | 22 |
| One node per lane. A *wave* of up to 8 independent nodes is gathered, linearized and eliminated together | 17 |
| Only the recurrence goes by waves, and a zone's root is the center of its tree (`6e67735`) | 19 |
| Scalar loops copy inputs and outputs through records, which 8 by 8 transposes turn into lanes (`de3b5df`) | 13 |

The first guess was that arithmetic dominated. But waves were only 39 to 45% full, since a zone's 68 nodes are 22 deep, and each gathered field cost more instructions
than its use. The third row also called `memcpy` for each record, because it was tuned for one CPU. The way down repeats the elimination instead of reading 17 MB of
conditionals; that was not timed by itself.

Each time below is the best of 30 passes, in three concurrent runs of all four programs.

| Whole pass | ms |
|---|---|
| Before | 99, 101, 103 |
| The new smoother | 88, 90, 98 |
| Fault tests with one row per lane, and no `rep stos` for small structs (`dce81d9`) | 82, 83, 88 |
| Solutions and verdicts written in place (`d436f90`) | 81, 84, 88: no measurable gain |

The second row includes the [new ordering](ordering.md), which gains about 2 ms here.

## What failed

| Attempt | Result |
|---|---|
| No SLP vectorization in the whole library | Judging the rows took twice as long |
| Compiling everything for AVX2, or link-time optimization | About 8% each in the best runs, within the noise. The first would drop older CPUs |
| Combining comparisons of 8 lanes with `&&` | g++ 12 computes them lane by lane when the target comes from a function attribute |

## What remains

Of 80 ms: the zones' sweeps 11, their last elimination 7 and way down 17 with the feeders', building rows and the start point 11, the rank analysis 6, the feeder coordinators 6, diagnosis 6,
deferring rows 5, reports 4 and the root 3. These are about twenty loops over rows of 144 bytes, none of them large.

Halving the time again needs rows stored by field for a whole feeder, so that every loop is vectorized and the zones of a feeder fill the waves together.
That was not built. The partitions still change with the deferred rows, and a pass still allocates.
