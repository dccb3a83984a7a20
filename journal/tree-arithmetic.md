# The arithmetic and the bytes of the reduction tree

## Problem

At 4 million buses the serial path up and down the tree took 500 ms on one-core machines, with 95% of the cores idle. Their network costs about 25 ms of CPU time per MB.

The *path* below is the sum of the slowest node of each level, in CPU time on a fast core of a saturated machine. Its bytes are the largest factor and correction of each level.
At 100 areas it had 239 ms, of which 197 upward, and 4.9 MB. A top node swept one to five times, each with an elimination of 4 to 12 ms and all covariances, and then eliminated once more for its factor.
Its first step was nearly always below 0.004 pu, and only 2 to 10 of its 90 tested rows changed their weight by a factor of two.

**The limit.** A cut branch needs two complex variables, its current and a voltage. The largest factor had 204 columns for 109 branches, so the deferred rows are not the problem.
One elimination of a top node is about 150 million operations, and the kernel does 20 to 25 billion a second on a shared core. One each way on five levels would be about 45 ms.

## Changes

| Change, on seed 1 at 100 areas | Path, ms | Path, kB |
|---|---|---|
| Before | 239 | 4,883 |
| Later sweeps are updates of rank 2 (`level/weight_updates.h`). No level above the feeders counts contradicted drops, which only a feeder's factor uses | 144 | 4,891 |
| Matrices are rounded to an absolute resolution, and sent as short integers (`level/border_rounding.h`) | Within the noise | 2,330 |
| [Four children per region](tree-coordination.md) | Within the noise | 1,543, with one level less |

A level without phasors also takes its anchor from its last sweep, instead of from a further elimination. The preset has phasors, so that is not in the table.

| Seed 7, alternating | Before, ms | After, ms | Path, kB | All groups' factors, MB |
|---|---|---|---|---|
| 100 areas, `field` | 210, 196, 231 | 121, 146, 119 | 4,325 to 1,427 | 23.7 to 20.2 |
| 25 areas, `field,held` | 47, 57, 52 | **60, 61, 51** | 1,018 to 426 | 11.2 to 8.5 |

**At 25 areas the arithmetic gained nothing:** a root with four children takes 20 ms instead of 5, which uses up what the regions save. The tree's error and its distance from the flat solve kept their first three digits at 100 areas.
With a core half as fast, 25 ms per MB and 2 ms per hop, all shapes from two to four children are within 20% of each other. A root with eight children takes a fifth longer at 25 areas, and a third at 100.

## The resolution

I first argued that an error of 1e-4 standard deviations per term is harmless, because it is small against what any leverage lacks to 1. That fails for a tap that nothing checks: the other rows predict it far worse than any prior.
The table counts the verdicts of 150,673 whose χ² moved by over 0.1 plus 5%.

| Resolution of a factor; of a covariance root | Path, kB | Changed verdicts | Largest change of a value, in σ |
|---|---|---|---|
| 1e-4; 1e-7 | 1,723 | 45, and one χ² of -22 in a sparse network | 2e-4 |
| 1e-6; 1e-8 | 2,100 | 6 | 4e-6 |
| **1e-8; 1e-8, which is `kLeverageError`** | 2,330 | 2 | 7e-8 |

Single precision was not built. Its error is relative, so it would be too large beside an exact constraint, and needlessly small for a distant coupling.

## Islands

The reference bus of each island was a column of every factor above it. With 1,400 islands the path took 930 ms, and now [takes 6](bugs/many-islands-slow-the-tree.md).
Finishing an island at its lowest level would also save its 75 bytes per level, but needs a second root's logic for the frame and for open ties.

## Held meters

The groups already deferred at most eight flows and eight taps. Injections and voltages now have a limit too, of 16, which no group of the preset reached. So a factor's size depends on its border alone,
apart from the ties' modes, and from currents with an angle while no voltage phasor is known.

At 25 areas the groups' factors had 5.8 MB under `field`, 11.2 with held meters and 10.4 with all meter streams dead, before the rounding. The regions' were within 15% of each other.
limits-2 now has 12 hits of 12 on four cores, in two runs, and so has its control. With all meter streams dead, the same four cores were saturated, mostly by the feeders' passes: two skips and three partly stale estimates, and then seven hits.

## What stands in the way

- **A node's columns are in no useful order for its parent.** With those that the parent eliminates first, a count of the operations gives a third of them upward, and no second triangularization of a covariance root downward.
  That needs the area beyond each border, which no plan has.
- **The profile is flat otherwise.** Householder reflections have 38% of the top nodes' time, and no other function over 6%.
- **The ties' modes** are about half of a group's factor, at 120 bytes each and up to 14 per tie.
- An area has laterals, so it still eliminates in each sweep: up to 10 ms with held meters.
