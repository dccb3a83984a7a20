# One rerouted line put all lines' IDs in doubt

**Found by** a review of the element mapping (K321). Without labels, topology changes then needed a `model_version`, and point map rows and corrections were dropped.

**Cause.** Any ID with two other terminals counted as evidence of a renumbering.

**Fix.** A renumbering adds or removes the ID of a node, or else changes the network in at least two locations. So one moved line among the same node IDs is in doubt alone.
With more changes, a shift of the nodes' IDs can give the same two files, and the doubt stays.

**Test.** `ReroutedLineWithoutLabelsLeavesTheOtherIdsValid` and `test_rerouted_line_without_labels_leaves_the_other_ids_valid`. It costs nothing.

On 10,531 random unlabelled networks in which one spur is removed and another added, 9,894 activations are refused and 26 move an open point, both before and after the fix. Those 26 are J23.
