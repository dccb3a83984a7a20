# With several areas, the estimate is not the offline one

**Found by** a tester, core-10. K11 has the same levels. **Open.**

**How it shows.** Every estimate differs from `gridse estimate` by up to 4e-6 pu, by 6e-4 pu with missing streams, and by 8e-3 in suspect zones.

**Cause.** With several areas, a substation's feeders are reduced as a group and the areas in a tree. Each level has its own linearization point and chooses some weights.

| Option | Why not |
|---|---|
| No groups and no tree in the cluster | The root could not solve a large network within the deadline ([scaling](scaling.md)) |
| Always groups | The tree's shape still follows the area size, and one stalled worker would cost a substation in every cluster |
| The same tree offline | Not built. The network file does not have the area size, and the areas are those of the model's states at its activation |

The manual now states the dependence. An audit uses the cluster's own tree, and gives the same bits.

**Test.** `test_estimate_does_not_depend_on_the_area_size`, an expected failure.
