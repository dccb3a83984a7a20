# The cost of the error model

## Problem

The goal was at most twice the time that release 0.1.0 takes on the same network's clean input, whatever the input. **It is missed.**
Warm `solve_ms` on one core with AVX2, three alternating runs of `86ca8bd` and the new core. The third run of the new core was slower throughout.

| Network | Input | 0.1.0 | Error model | Median, over 0.1.0's on clean input |
|---|---|---|---|---|
| Preset | clean | 53, 51, 48 | 105, 98, 167 | 2.1 |
| | field | 345, 340, 354 | 127, 128, 171 | 2.5 |
| | harsh | | 143, 139, 191 | 2.8 |
| | field, severity 3 | | 147, 146, 234 | 2.9 |
| Dense meshing | clean | 67, 69, 68 | 137, 140, 138 | 2.0 |
| | field | | 176, 178, 267 | 2.6 |
| | 10% gross errors | 1,888, 1,871, 1,831 | 269, 269, 411 | 4.0 |
| Urban meshing | clean | 83, 83, 85 | 165, 160, 226 | 2.0 |
| | field | | 258, 231, 351 | 3.1 |
| Sparse metering | clean | 36, 34, 34 | 82, 86, 137 | 2.5 |
| | field | | 89, 89, 118 | 2.6 |

## Diagnosis

Clean input alone uses the whole allowance. A bus has four real unknowns instead of two, and every sweep computes each row's leave-one-out covariance.
Faults then add sweeps. A profile of the preset on a loaded machine, in ms: the zones' sweeps 22, their final elimination 17,
their way down 30, building the rows 10, and the root 10. The root takes 105 at urban meshing and 172 with 10% gross errors, because each deferred row brings
its unknowns into the border. A zone's time is latency: each 4 by 4 step waits for the one before, and its arrays have left the cache before the way down.

## Attempts

| Change | Gain by itself |
|---|---|
| Prefetch a zone's arrays before each step (`8ce4a27`) | 10 to 15% |
| Redesign the smoother so that independent nodes overlap: breadth-first order, one loop per stage, and all pivots inverted in one batch (`51c42c2`) | About 12% |
| Redesign what a level defers: only injections whose error the next level could see (`c55ca7f`) | 273 to 160 ms with gross errors |
| At most 3 or 4 sweeps instead of 6 | None; few levels use them |
| A border prior of 0.1 of the capacity, for fewer sweeps | Rejected: noise-free input was no longer exact |

## Later work

[zone-kernel.md](zone-kernel.md) puts one node in each SIMD lane, and recomputes the laterals on the way down. [ordering.md](ordering.md) halves the root's time.
Keeping the last sweep's elimination as the factor was not built; it needs the border priors to be subtracted exactly.
