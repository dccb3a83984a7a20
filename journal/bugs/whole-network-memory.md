# An audit or an activation could exhaust a gateway's memory

Recorded by the project as K44 and K50. Audits and weights recompute the whole network in one gateway, and an activation compiles it there. Neither
checked the size, so a large network could get the gateway killed while it took frames.

Each such request now compares its need with the memory that the machine and the control group have available, and gets 503 with both numbers.
The need is 8 times the network file for each model that is parsed or compiled, and 16 times for an estimate. Those factors are the peaks that a black-box test
measured for `gridse init` (981 MB) and `gridse estimate` (1,990 MB) at 400,000 buses, whose file has 125 MB.

A fixed limit on the buses was the alternative. Any value either refuses what works today on a large machine, or kills a small one. Version 1 control groups are not read.

At first, requests that started together each saw all of the available memory. A request's need now stays reserved until it ends, which counts twice what it has
already allocated.

Tests: `RouteLimitsTest.WorkOnTheWholeNetworkIsRefusedWithoutTheMemory` and `ConcurrentRequestsDoNotShareTheAvailableMemory`.
