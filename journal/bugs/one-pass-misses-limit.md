# One pass missed the checker's limit without a fault

**Known** as K9. `checker_limits.py --scale=0.02 --first-seed=101 --networks=20`, with urban and dense meshing and with sparse metering, had 9 of 360 estimates beyond the limit.

**Cause.** A voltage that moves by `d` from its linearization point has an error of up to `d²`. The feeder coordinator took its zones' rows only from 0.02 pu on, where that is already twice the limit.

**Fix.** It does so from 0.01 pu on, which leaves 5 of the 360. That needed [the count of contradictions](stacked-rows-count-as-cluster.md) to be right first.

**Test.** `test_zones_of_a_mesh_are_linearized_near_the_solution`. **Cost.** More meshed feeders are solved twice.

**Left.** In the three others that were traced, the substation coordinator moves a feeder's buses by 0.03 to 0.07 pu: through ties, or by rejecting a large load reading that the feeder had kept. Four have errors of up to 6e-4 pu, and the last one 0.01 pu
where the published sigma is up to 0.02 pu. Taking all rows in every feeder does not change that, and neither does counting a common rotation. The conclusion that only a second pass could was [wrong for the ties](tie-flow-turns-feeder.md).
