# A coordinator with only the commit head expired an hour of future snapshots

Found by the simulator (seed 72000385 at `f6a69a79`). While all clocks were an hour ahead, a coordinator restarted without reaching etcd. Its twin's notice gave it the
commit head, but not the topology head, and a missing head counted as a new cluster, whose time needs no confirmation. It announced the expired snapshot ID of the wrong
time. Area nodes, gateways and workers keep the largest one, so every frame was late until that time or until their restart.

Only a missing commit head now means a new cluster.

Test: `ClockStepTest.CoordinatorThatKnowsOnlyTheCommitHeadExpiresNoFutureSnapshot`.

On real processes, publication then resumed after each of 12 clock steps of up to a day, with 36 kills of coordinators, and one machine left 3 s fast.
