# The telemetry replay tests failed on an overloaded machine

Found during development. With 14 clusters on four shared cores, 10 of 28 runs of `test_telemetry_replay.py` failed.

The tests were wrong. The clusters lacked CPU time or waited for a shared disk, and skipped those snapshots with a reason; around 53 of 60, etcd was unavailable. The tests required the
deadline on any machine, took a 503 for a failure, and killed the second gateway while the first, which once needed 11 s, was still starting.

`ReplayObserver` still checks every snapshot, but accepts a miss if, around it, the average process waited for a CPU for over 10% of the time, or the test's own
fsync took over 100 ms. The test then waits for the next hit, because load shedding outlasts an overload. Requests are repeated after a 503, and a gateway is killed only while both are connected.

Options: a total wait above the deadline is reached by most hits too, so it would excuse nearly any miss. etcd's unavailability does not explain all misses,
and is the product's own statement. A longer period would let a killed gateway return before the next snapshot.

Limits of 20% and 250 ms failed in 8 of 60 runs: misses began at 15% and 155 ms. With the final ones, 60 of 60 pass at four clusters on two shared cores, with 67 accepted
misses in 299 snapshots. A planted pause of both gateways failed 3 of 3 runs of an earlier version, at waits of 1% to 4%.

Cost: on an overloaded machine these tests check neither the deadline nor that a switch report is in time. Tests that use `expect_hits` or `expect_only_hits` require the deadline on any machine.

## Undone

The second reader refused this change (8f94d894), and the tests are as they were. Its two limits had been lowered until the runs passed, and under the concurrent
suites of CI they could excuse any miss. So the three tests still fail on a machine that is overloaded several times over.
