# A refused `gridse drain` removed the nodes that it named first

Found by black-box testing, with the manual's own example. The command sent one request per node, and a drain cannot be cancelled.

A check in the command would have repeated the cluster's rule, and raced with other changes. The request now takes the other names as `with`,
and changes the membership record once for all of them.

Tests: `DrainsNoNodeIfOneIsRefused` in `tests/unit/api/nodes_test.cpp`, and `test_refused_drain_changes_nothing`. No cost.
