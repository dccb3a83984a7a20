# One impossible pseudo value made the whole network diverge

**Found by** an independent tester, who multiplied single readings of simulated networks by up to 1e9. Commit 9549eddd has it too.

**How it showed.** A pseudo load of -5.6 GW in 24,000 buses raised the RMS error of all voltages from 0.005 to 0.36 pu. In other cases nearly all zones were suspect, or hundreds of buses had no value.
A pseudo flow of 1,000 times its value did the same with sparse metering. Measured and held values of those sizes did no harm.

**Cause.** A pseudo value has no fault odds, so the start point and the first sweeps took it as true. A pseudo injection also scales the common error of its section and its feeder.

**Fix.** A pseudo flow or injection of five times its capacity or more is tested as a measured value (`relabel_impossible_value`), so it is rejected and listed unless other readings confirm it.

**Still open.** Below that limit, a wrong pseudo flow of a feeder without measured flows counts as true. At 30 times its value it made up to 35 zones suspect, and left two buses over 6 σ off without a flag.

**Cost.** One comparison per flow and injection. No format changes.

**Test.** `test_pseudo_value_far_above_the_capacity_is_rejected`.
