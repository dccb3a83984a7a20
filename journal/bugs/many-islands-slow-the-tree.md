# The tree's time grew with the cube of the number of islands (part of K24)

**Found by** the simulator's load report, whose substations have their own sources.

**How it showed.** With 1,400 islands in 100 areas, the slowest node of each level took 930 ms together on a fast core. The preset is one island.

**Cause.** Only the root fixes an island's angle, so each reference bus was a column of the dense factors and covariances.

**Fix.** An inner node detaches the two rows of each complete island, and the root takes each as a factor of its own (`estimation/islands.h`). That path takes 6 ms.

**Cost.** About 75 bytes per island and level upward, and 60 downward. Three networks with a source at each substation, one of them per phase, kept every published magnitude, angle and σ.

**Test.** `ReductionTree.PassesCompleteIslandsOnBesideTheDenseFactor`.
