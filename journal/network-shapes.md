# Stars and lattices

## Problem

A star of 2,000 leaves took over 40 s, and one of 10,000 ended in `std::bad_alloc`. Each leaf was a feeder, so the hub's factor had a dense covariance root on 20,000
unknowns. A lattice of 100 by 100 buses took 3 to 3.6 s on clean input. Under field conditions it took 10 s even with the [new kernels](ordering.md).

## Result

Each bus has a voltage sensor and a metered load, and every 25th line a flow sensor. Field conditions, `gridse up` with four workers, `a10a318`. All five clusters ran at
once on an otherwise idle machine of 32 cores; three runs of ten snapshots. Memory is the sum of the processes' peaks.

| Network | Hits | Median wait, ms | Longest wait, ms | Memory, MB | Suspect buses |
|---|---|---|---|---|---|
| Preset | 30 | 75 to 80 | 993 | 1,319 to 1,364 | 0.9% |
| Star of 2,000 | 30 | 35 to 37 | 54 | 384 to 407 | 0 |
| Star of 10,000 | 30 | 65 to 72 | 104 | 595 to 616 | 10% |
| Lattice of 4,900 | 30 | 475 to 494 | 606 | 1,237 to 1,310 | 75% |
| Lattice of 10,000 | 30 | 672 to 695 | 808 | 1,678 to 1,849 | 0 |

With a load average of 45 to 70 on 32 cores, the large lattice hit 1 of 8 snapshots and the small one 7 of 8.

The small lattice was suspect before these changes too. Its learned `impedance` tolerance is 0.004, against 0.03 in the large one, and its intervals cover 73 to 79%. [Two causes](#suspect-meshes) were found later on similar lattices.

## Changes

Operations are the sum of the cubes of the fronts' sizes, for one elimination at the large lattice's root.

| Change | Effect by itself |
|---|---|
| Start: a large feeder is split by agglomeration, and the second head branch supplies a strip one bus wide | 47e9 |
| Feeders that form one mesh are merged and then halved along minimum cuts (`75e90f8`) | 18e9. The cuts are straight |
| A feeder defers at most 50 unchecked flows | 3.0e9 |
| At most 16 (`53a9812`) | 1.5e9. RMS error and coverage are the same to three digits as without a limit |
| A substation keeps its 100 largest feeders (`75e90f8`) | The other leaves of a star become laterals of the hub's zone |
| A long balance is a tree of small rows (`321966f`), and a zone sends its rows if its factor would be far larger (`53a9812`) | For a hub inside a mesh, such as a wheel. Not timed apart |

The first guess was that the cuts were the whole problem. But a mesh's boundary priors leave almost every flow sensor unchecked, and each one that is deferred adds
two variables. So a factor grew with its feeder's area: 620 variables for 100 ties.

## Designs that were not built

| Design | Why not |
|---|---|
| Keep a feeder per leaf, and defer the hub's balance | A level that holds half of the leaves still has thousands of border currents |
| Partial sums as variables of the circuit | They need keys across zones, and hide the laterals from the smoother. In the elimination tree no other code sees them |
| METIS for the cuts | Feeder IDs would depend on its version |
| Not splitting a mesh | One sweep of 4,900 buses took 3.5e9 operations on one worker, against 0.5e9 on each of two |

## Suspect meshes

The lattices have errors of 10% in each `r1` and `x1`, no faulty sensor, and a flow sensor on every 25th line.

**A weight from the wrong point.** A feeder counted its contradicted drops with the last sweep's posterior, but with the weights after that sweep's step. A drop's
variance follows its current, so the leverage was wrong. With heavy charging currents and `impedance` fixed at 0.1, 16 of 24 lattices of 256 to 900 buses were suspect.
With the weights of the linearization point, 3 are; those were not examined.

**The learner overshot.** A drop's further variance `(impedance · |Z|)² v` grows with the tolerance, but the score's shape omits it. In a mesh it
is probably most of the variance, which would explain these steps of a lattice of 324 buses without charging:

| `impedance` | Observed over expected | Newton's optimum of its square | Suspect buses |
|---|---|---|---|
| 0.079 | 0.46 | −0.028 | 0 |
| 0.020 | 3.7 | 0.0063 | 306 |

It alternated between these for all 20 repetitions of one snapshot. Of ten such lattices of 144 to 4,900 buses, three ended their first snapshot suspect, with tolerances of 0, 0.005 and 0.02,
and two of them rejected 6 and 7 good sensors. The intervals still covered 99%. With `impedance` fixed at 0.1, none of the three is suspect or rejects a sensor.
The first guess, that a suspect feeder's evidence is ignored, was wrong: it counts below the starting value. Adding the term to the shape would change every learned tolerance, and was not tried.

| Attempt, on lattices of 144 to 900 buses | Result |
|---|---|
| Add the term to the information only | Still alternates, and reaches 0 |
| Bisect after each change of sign | Stable, but exact models keep a tolerance: 1.09 times WLS instead of 1.00 |
| After two opposite steps, multiply the variance by observed over expected, and no longer try 0 (chosen) | No alternation, and the preset's figures stay the same |

Review showed that this froze a tolerance far below the noise, where that factor is near 1. Pooled evidence now takes the smallest step there.
The learned value stays below the true 0.1, since `v` overstates a mesh's flows.

**Time.** If a feeder stacks its zones' rows, each zone reports the feeder's disagreement. It was computed once per zone, which took 51% of the CPU time of `validate` on a lattice of 40,000 buses.

## The limit

`validate` and the model compiler run the pass's own symbolic analysis without readings, so the limit follows the file's zones and feeders too. A degree is no measure:
a star is cheap, and a random graph of degree 6 is not. Switching after the activation is not checked.
