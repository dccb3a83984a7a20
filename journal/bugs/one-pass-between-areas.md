# One pass between areas misses the optimum (K515, K516, open)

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
with `--meshing dense`, 7 and 5. The cause is not confirmed. A group probably linearizes a loop without the flow that enters it through a tie.
