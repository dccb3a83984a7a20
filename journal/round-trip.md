# Timeouts between sites

## The problem

The timeouts were constants for a LAN. At a round trip of 40 ms, the correction hedge (25 ms) and etcd's hedge (30 ms) fired before any answer could arrive, and
an incomplete estimate committed at about 1,410 ms. A slow or distant etcd leader stayed for as long as it sent heartbeats.

## Declared, and checked by measurement

`round_trip_ms` is declared, with a default of 40 for a cluster with sites, and `round_trip.h` derives the rest. Following a measurement at run time was rejected: etcd
reads its election timeout only at its start, and gateways and coordinators must agree on the cutoffs. The coordinators' clock probes measure the round trip for free,
as each store's shortest of 100, and the status warns if the declaration is too low.

| Duration | Rule | Reason |
|---|---|---|
| `inputs`, `factors` | Two round trips earlier | A commit takes two. `commit` stays, since an estimate that is a little late is better than a skip |
| The ranks of incomplete attempts | Divide the time up to `commit` less two round trips | Otherwise the last rank would move by only a third of the shift |
| Correction and subtree hedges | One round trip later | The first keepalive cannot arrive sooner |
| etcd's first hedge | Two later | Its polls stay at 30 ms, or they would add to every election |
| A backup's wait of 20 ms | Unchanged | The notice that would spare its pass comes too late between sites, so both twins compute. Each centre must have that capacity anyway |

Their separate gains were not measured; the machine was too loaded for differences of tens of milliseconds.

## The election timeout

The guess was that 100 ms is too short at 40 ms, and that a longer timeout would cut the tail of split votes. Real etcd members behind delaying proxies, with the leader paused 80 times per cell,
on one core of a machine that lost half of its time to other guests; median and p90 until the next write, in ms:

| Timeout | 3 members | 5 members |
|---|---|---|
| 100 | 577, 961 | 497, 895 |
| 140 | 533, 1,103 | 564, 851 |
| 180 | 587, 975 | 591, 907 |
| 240 | 656, 1,130 | 666, 1,077 |

An idle machine gave a median of 338 ms for the first cell, so only the comparison counts: no longer timeout gains anything. Splits get rarer in proportion, but each costs proportionally more. So the timeout
stays at 100 ms up to 40 ms, and grows only so that a candidate's two round trips fit. A frame that is 800 ms late still leaves no room for a long election.

## Handing over

The leader times one empty commit between two snapshots. It hands over if five in a row are slow, or if its site has no coordinator.

| Option | Verdict |
|---|---|
| Time the existing linearizable read | Rejected. It does not wait for the leader's disk unless a write happens to be in progress |
| Choose the fastest successor | Rejected. Every commit passes the slow leader, so no member can show that it would be faster. Successors rotate, and a member hands over for slowness once in ten minutes, which bounds the cost if all are slow |
| Keep the leader on the witness | A centre's loss would then need no election, but every commit takes another round trip, and the witness fails as often as any machine. Not chosen |

## The rules in 0.4.0

| Follows from the round trip *r* | Value |
|---|---|
| The cutoffs `inputs` and `factors`, unless configured | 2 *r* earlier: 870 and 1,020 ms |
| A hedge to a worker, or to another etcd member | *r*, or 2 *r*, later |
| etcd's election timeout | 2.5 *r*, and at least 100 ms |

etcd's leader hands over between two snapshots if its site has no coordinator, or if five commits in a row each take longer than the election timeout plus *r*.

At 4,000 buses, all links together carried 8 Mbit/s, etcd's heartbeats included. At 40 ms and 40,000 buses the median wait was 0.45 to 0.7 s, with five machines as network namespaces on four cores.
