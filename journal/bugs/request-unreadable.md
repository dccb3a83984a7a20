# `continue-without` failed for root with a strict umask

Found by black-box testing. The command created its request as `root:root 0640`. The node, under the service's user, read that as no
request, and the command blamed the node.

The request holds only node names, so the command now makes it readable for all. The node's directory still limits who can reach it.

Test: `NodeOfAnotherUserCanReadAnExclusionRequest` in `tests/unit/storage/consensus_test.cpp`.
