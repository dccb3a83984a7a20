# Sibling regions ran on the same two nodes

Found by a design review (review-6), and visible in the traces of 90 one-core machines: one host reduced two regions at once, and each took twice as long.

A region took the hosts of its second child's first area, modulo the number of nodes. With 100 areas and 100 nodes, both halves had the same pair.
The order of a pair also rotated, so one machine could be on the paths of both coordinators, and its pause then delayed both (J41).

The regions now take the pairs in breadth-first order from the last one, because the first ones also relay heartbeats and notices, and the twins of a pair are always in the order of the configuration.
With an odd number of area nodes, some node still has both positions. All nodes must be upgraded together, as 0.5.0 requires anyway.

Test: `AreasTest.RegionsHaveDifferentHostsAndEachHostHasOnePosition`.
