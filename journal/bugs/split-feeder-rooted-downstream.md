# A dead phase was published at 1.04 pu where its own voltmeter read 0

**Found by** an independent tester, as accuracy-8.

**How it showed.** After one trunk conductor of IEEE 8500 opened, up to 1,126 phases read 1.04 to 1.2 pu without a flag, in 6 of 24 scenarios. Other feeders became suspect instead.

**Cause.** A feeder's tree is rooted at its head branch, which has the feeder's ID. A part of a split feeder has a node's ID, so its root was the first foreign bus, here the one downstream.
An outage is the loss of a subtree, and in that tree the dead buses were none. The same held for balanced networks, for a feeder that the file names, and for two phases behind a bank of single-phase regulators.
The report's guess, that the border downstream counts as a tie, was wrong.

**Fix.** The base layout marks where the supply enters such a feeder, and the plan marks the foreign bus there (`PlanBus::is_upstream`). All conductors of a head branch's buses count as its ends.
Naming a part after its head branch would have needed no new field, but changes feeder IDs, and does not help the file's own feeders.

**Later (K231).** A feeder heard only its direct neighbors, so a part two borders from the sensors stayed unflagged. On the way down, each level now passes the odds through its children that are single feeders (`pass_outages_downstream`).

**What remains.** The odds do not pass through a group or an area of several feeders and out of it again. A part that switching supplies from its far end keeps its root.

**Test.** `test_outage_is_found_in_each_part_of_a_split_feeder`.

**Cost.** One search of the network when a model with such feeders is compiled. Their plans get the column `bus_is_upstream`; other plans keep their bytes. A model that an older release compiled gets the marks at its next activation.
