# Ordering and wide fronts

## Problem

At urban meshing the substation coordinator took about as long as release 0.1.0's whole pass. The trunk problems of one snapshot were recorded and
replayed. They showed two causes:

- CAMD orders single variables, and only fronts with identical variables were joined. A tie's row adds one variable, so a dense factor became a chain of fronts
  that each reduced it again. The coordinators of a lattice had 152 fronts of 256 to 511 variables, with 217 pivots in all.
- CAMD needs the variables' graph, which is the square of each factor's size. That took 3.5 ms per snapshot at the urban root.

## Result

`border_benchmark` with the generator's options set as below, on an idle AMD EPYC without AVX-512. Medians of three alternating runs, in ms.

| Network | `dda7979` | `a10a318` |
|---|---|---|
| Urban meshing, field conditions | 44, 43, 43 | 19, 18, 31 |
| Dense meshing, 10% gross errors | 72, 72, 74 | 35, 37, 40 |
| Preset at scale 10, field conditions | 59, 61, 62 | 33, 32, 34 |
| Urban meshing at scale 4, field conditions | 934, 956, 967 | 443, 442, 438 |

That benchmark has one factor per substation. With one per feeder, as offline, the first two take 29 to 64 and 53 to 60 ms on a loaded machine.

## Roofline

The urban root with 2,230 variables, four eliminations: counters in the inner loops give 0.21 Gflop for the eliminations and 0.19 for the covariances. At
the 47 Gflop/s of [the inner loop](coordinator-at-scale.md) that is 8.5 ms. **The best run is 3.4 times that, so the aim of 2 is missed.** On a loaded machine the
kernel reaches 11 Gflop/s with 40 columns, 21 with 100 and 19 to 32 with 600: each reflection waits for a pivot search, a square root and a division. The QR kernel is
about two fifths of the root's time; assembly, substitution and the factors' frames are the rest.

Cholesky would take 0.05 Gflop instead of 0.21. It was not built, because it would square weights that already differ by 1e12.

## Each change

Replayed problems on a machine with a load average of 40, where one program's time varies by half. Each pair is from simultaneous runs, in ms, and the rows
do not chain. "Lattice" is the coordinators' sweeps of 100 by 100 buses. The first three rows are in `321966f`.

| Change | Part | Urban root | Lattice |
|---|---|---|---|
| Merge blocks instead of variables, and join similar fronts | Analysis | 17 to 7 | 42 to 6 |
| | Elimination | 28 to 24 | 750 to 250 |
| | Covariance | 13 to 16 | 322 to 521 |
| A left-looking QR on rows sorted by their first column | Elimination | 24 to 19 | 250 to 336; with a border, 202 to 100 |
| The same QR instead of Gram-Schmidt for covariance roots, which skip their zeros | Covariance | 16 to 16 | 521 to 174 |
| All of these, with the final cost functions | Elimination | 30 to 11 | 969 to 233 |
| | Covariance | 14 to 9 | 425 to 162 |

`a10a318` computes only the tested rows' covariances in a sweep, by forward substitution, where a count of operations favors that. By a rough count that is a tenth of
the full pass at a lattice's root, and no gain at the urban root, which tests too many rows. It was not timed alone. Nor were the row-wise transformation of factors and the
rank analysis, which now takes the factors first and reduces each entry once.

The small trunks of the preset's zones and feeders gained little: analysis 22 to 16, elimination 10.4 to 8.5, covariance 4.5 to 4.2. At urban meshing their covariance
became slower, 8 to 13. They have 12 variables on average, so their time is latency; only several zones per SIMD register would remove it.

## What failed

The cost functions were chosen by weighted counts of loop iterations, since times were too noisy. Counts are millions, for elimination.

| Attempt | Result |
|---|---|
| Other costs of a merge: its size, its growth, its fill | Within 4% of the chosen one, size squared per variable saved |
| Not taking at once every merge that leaves the larger element no larger | Small trunks 7% better; urban root 7.2 to 14; lattice 83 to 601 |
| Joining narrow fronts, up to 7 or 9 variables | Small trunks 3.4 to 3.6 or 5.2 |
| 0, 3 or 9 surplus rows instead of 6 | 3.3 to 4.2, 3.4 and 3.3 |
| Applying four reflections per pass, for a quarter of the stores (`a9f4e3a`, removed in `23fcd0c`) | 21 to 27 Gflop/s against 19 to 32, with 250 to 600 columns. The profile blamed the stores, wrongly. Not compared on an idle machine |

## Not built

- A cache of the root's analysis. It is now 4% of the root's time, and one more deferred row invalidates it.
- Later sweeps on the tested rows' joint covariance, at a fixed linearization. That pays only where few rows are tested, as in a lattice.
