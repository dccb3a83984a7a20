# Shedding does not relieve overloaded coordinators: open

Recorded by the project as K31, from `benchmarks/overload.py --roles coordinator --duty-cycle 0.02`. 0.2.0 published 0 of 14 snapshots. Two runs of the current code
published 2 of 14 and 0 of 20. The second snapshot after the overload was a hit.

The simulator does not charge a node's main thread, so the test puts the messages to each coordinator in a FIFO queue with a fixed cost per message.
All times are virtual. Each row has 40 overloaded snapshots:

| A coordinator's time for the messages of a complete snapshot | Shed fraction in the last 10 | Published of the last 10 |
|---|---|---|
| 1.5 s | 0.17 to 0.51 | 10 |
| 2 s | 0.58 to 0.85 | 5 |
| 3 s and 7 s | 0 | 0 |

Cause, in that model: once the messages take longer than a period, the queue grows, and frame notices arrive after their snapshot's cutoff. The snapshot is skipped as
`no_frames`, which is no sign of overload, so nothing is shed. Each coordinator still receives about 370 messages per snapshot. The model's queue is unbounded and all its
messages cost the same; real coordinators were not profiled.

A fix needs a sign of overload that does not depend on a timely frame notice, and fewer messages while shedding.

Expected to fail: `CapacityTest.DISABLED_OverloadedCoordinatorsShedFeeders`, which `tests/system/test_known_protocol_issues.py` runs. It has the overload (7 s) and
the limit (7 published of the last 10) of the tests of stores and gateways.

## An attempt that failed

A skip counted as saturated while the coordinator's clock probes were answered late, which needs no frame notice. Of the last 10 snapshots, 8 instead of 6 were published at
2 s, and none at 3 s or 7 s. It was not kept, because an outage of the stores gives the same sign.

A period without any frame has 239 of a complete snapshot's 406 messages. At the test's overload they alone take 4.1 s of each 2 s, so no
shedding can pass it. A fix must lengthen the heartbeat interval, on which the failure detection and the cluster time depend.
Real coordinators at a duty cycle of 0.04 did shed, and published 16 of 20. At 0.02 they published none, and 11 snapshots were still undecided when the reader gave up.
