# With several areas, the estimate was not the offline one

**Found by** black-box testing. K11 has the same levels.

**How it showed.** Every estimate differed from `gridse estimate` by up to 4e-6 pu, by 6e-4 pu with missing streams, and by 8e-3 in suspect zones. A later test saw 1e-3 pu without either.

**Cause.** With several areas, a substation's feeders are reduced as a group and the areas in a tree. Each level has its own linearization point and chooses some weights.
The later case differs by 4e-4 pu with groups, for any number of areas. Only two weights differ there: one flow has a fault probability of 0.04 at the root and 0.08 in its group, which quadruples its variance.
So that is a marginal verdict, and no error of the linearization.

**Fix.** `gridse estimate` runs the same groups and tree if its `--updates` file has `gridse.areas`. The export writes that key from `GET /v1/areas?version=`. The reproduction script now shows a difference of 0 in all 20 estimates.
Two clusters with different area sizes still differ from each other, as with different zone sizes.

| Option | Why not |
|---|---|
| No groups and no tree in the cluster | The root could not solve a large network within the deadline ([scaling](../scaling.md)) |
| Always groups | The tree's shape still follows the area size, and one stalled worker would cost a substation in every cluster |
| The key in the network file | A cluster that is given that file would ignore it |
| An option `--area-size` | The default would give the other estimate |

**Cost.** One more request per export.

**Tests.** `test_estimate_does_not_depend_on_the_area_size` was an expected failure. `test_offline_areas.py` fails without the fix. `MixedOperationsTest` now requires equal values with several areas too.

**Still open.** Release 0.2.0 promised an estimate that does not depend on the area size. In 100 random chains of substations with closed, unmeasured ties and silent streams, one area and an area per substation differ by a median of 1e-4 pu, and by up to 0.0087 pu and 0.65 σ outside suspect zones.
A group [damps](damping-narrows-sigmas.md) earlier than the root does, and that cannot be dropped. `test_estimate_does_not_depend_on_the_area_size` in `test_tied_substations.py` is a strict expected failure.
