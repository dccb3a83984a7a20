# Sigmas beside stale feeders were too small

**Known** as K13: up to 14% in dense meshes, and 23% after the other fixes.

**Cause.** The feeder's tree includes the far buses of its ties. A second tie to the same far bus therefore closed a loop, and a branch outside the tree gets no variance for its unknown flow.
The first guess was the zones' own currents in the weights, but `--converge` had the same error.

**Fix.** A branch between two feeders has the variance of its best flow reading, or else that of a tie, also outside the tree.

**Test.** `test_second_tie_to_a_stale_bus_has_an_uncertain_flow`. **Cost.** None.

**Left.** Of seeds 1400 to 1404, the dense mesh of 1404 still misses the limit, also with no feeder stale. One tap has a fault probability of 0.06 by its zone's readings, and the sigmas behind it are up to 2.2 times the reference's.
That is the safe direction, and is the same without this fix. It is an expected failure in `test_estimator_limits.py`.
