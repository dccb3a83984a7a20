# A merge revived a held value that the gateway had seen replaced in a backlog

Found by the telemetry simulator, in 1 of 10,000 seeds (71008986 at `f6a69a79`). Both gateways stalled just after a value. One then read its successors and lost its connection, and the other lost them
unnoticed. A message's earliest sending time was the source's progress, which stands still during a stall, so the successors seemed to overlap the old value. The other gateway had known that one for longer, and won.

The acknowledged probes within the backlog now date each message. A successor that was sent within a probe interval of the old value's arrival still cannot be ordered, which remains a condition in promises.md.

Test: `HoldScenarioTest.MergeKeepsASuccessorFromTheBacklogOfAConnectionThatThenEnds`.
