# One pass between areas misses the optimum (K515, open, and K516)

An independent tester found both while testing the tree's speculation. Neither comes from the protocol.

## K515: an error bar omits the linearization

`simulate --areas --seed 214` publishes a bus at 1.0079 pu with a sigma of 0.00085, although all voltmeters near it read about 1. Seed 1190 had been reported with 7.7 sigma; it fails neither at cbdd1eb1 nor at 68bd7e04.

A chain of closed ties joins three sources, and the flow along it is barely determined: one load has no reading, and a source has no flow sensor. After a transfer, one feeder of the chain stays in its earlier area,
so the group that supplies it linearizes without it. The solve between the areas then rotates all that follows by 0.088 rad, and the square of that, 0.0078, is the error of the magnitudes.

The seed's network and frames show it in `gridse estimate`, with the transfer as an update and the cluster's areas:

| Estimate | Magnitude, pu | Angle, rad |
|---|---|---|
| In areas | 1.0079 | 0.088 |
| The same with 9549eddd | 1.0078 | 0.088 |
| In areas, with `--converge` | 0.9994 | -0.046 |
| In one area | 0.9994 | -0.024 |

Every zone with a bus over 4 sigma off is suspect. The simulator's property does not excuse suspect zones, and was left so. A fix would add the square of a group's rotation to its error bars.

## K516: flows miss the checker's limit

The promise checker ran against 2,000 buses in 20 areas, with closed ties between substations. In about a fifth of the compared estimates a flow was up to 4.8 times the limit from the reference's, with and without faults.
9549eddd had the same errors, and one area had none.

In the test's network of 200 buses, a line's power is 15.7 kW from that of `--converge`, which is 5.8 sigma, and no zone is suspect. f6a69a79 gives the same numbers. Of 20 such networks, 2 missed the limit in two areas and none in one;
with `--meshing dense`, 7 and 5. I guessed that a group linearizes a loop without the flow that enters it through a tie.

**Cause.** Printing the difference between each level's own border values and its parent's showed the whole 15 kW, at one zone. Its feeder had linearized with the prior of a tie, and the root then moved about 1.7 MW through it, which turned the zone by 0.009 rad.
The linear map into the zone's frame omits the product of the two, but the zone restores the rotation exactly. So the border had the right current, and the lines inside had not.

| Attempt | The test's line, in limits | Failing tests of the estimator |
|---|---|---|
| Before | 5.7 | |
| The child takes the steps that give its border values exactly | 0.03 | 27 |
| The parent turns the relative steps | 0.03 | 24 of those |
| The same, shrunk as it raises the cost of the child's factor | 0.03 | 19 of those |
| **The term moves the rows outside the child** | 0.03 | None |

The failures were false suspect zones. Where the child's own meters determine a flow, the inside was right and the border wrong. And the test of a row divides its residual by one minus its leverage, so even a step that costs 0.03 in χ² makes an exact row look wrong.
A step must therefore stay the optimum of some problem. Shifting all outer rows by the term `c` moves the optimum by `(1 − Σ RᵀR) c`, with the child's factor `R` and the covariance `Σ` that it receives anyway. That needs no threshold.

| Largest error of a flow in 84 estimates, in limits: one area / two | Before | After |
|---|---|---|
| Exact model, 200 buses | 0.01 / 1.32 | 0.00 / 0.01 |
| The same with dense meshing | 1.19 / 1.19 | 0.03 / 0.03 |
| Exact model, 2,000 buses | 0.13 / 0.99 | 0.01 / 0.01 |
| Field conditions, 200 buses | 1.15 / 1.56 | 1.15 / 1.56 |
| The same with dense meshing | 0.49 / 0.65 | 0.40 / 0.65 |
| Field conditions, 2,000 buses | 1.85 / 1.85 | 0.70 / 0.71 |

One estimate under field conditions thus still misses the limit, for another cause (K126). Three alternating runs on busy cores showed no cost in time: 10.0 to 11.4 s before, and 10.1 to 11.2 s after.

**Only balanced.** Per phase the term doubled the largest error of the 8500-node feeder without phasors, to 8e-5 pu, so it is left out there. Flows through closed ties were not measured per phase.

**Test.** `test_line_flows_are_within_one_sigma_of_the_converged_ones[2]`.

**Still open (K617).** An independent tester ran 20 networks of 200 buses in two areas, with `--conditions field --meshing urban`. Two missed the limit, by 1.07 and 4.4 times, before and after the fix. The worse one has 0.9 in one area.
With `--loading extreme --meshing dense`, the fix lowered the worst from 3.4 to below 0.7. Chains of six tied substations with angles up to 0.36 rad stay below 0.13.
