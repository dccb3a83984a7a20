# Sigmas beside stale feeders were too small

**Known** as K13: up to 14% in dense meshes, and 23% after the other fixes.

**Cause.** The feeder's tree includes the far buses of its ties. A second tie to the same far bus therefore closed a loop, and a branch outside the tree gets no variance for its unknown flow.
The first guess was the zones' own currents in the weights, but `--converge` had the same error.

**Fix.** A branch between two feeders has the variance of its best flow reading, or else that of a tie, also outside the tree.

**Test.** `test_second_tie_to_a_stale_bus_has_an_uncertain_flow`. **Cost.** None.
