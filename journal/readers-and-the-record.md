# Readers never affect the record

## Problem

A gateway's encoding time went through its heartbeats into the committer, which shed feeders or skipped snapshots
([overloaded-gateways.md](bugs/overloaded-gateways.md)). So a reader damaged the permanent record for everyone, and three fixes
([viewer-causes-skips.md](bugs/viewer-causes-skips.md)) left three known issues. The feedback did not even bound the delay: an overloaded gateway delivered 9 s late.

## Options

| Option | Outcome |
|---|---|
| Remove the feedback and nothing else | Tried before: 20 of 20 estimates late ([timing-mechanisms.md](timing-mechanisms.md)), because the backlog grows without a bound |
| Commit only what a gateway has encoded | A prototype bounded the wait at 1.9 s, but skipped 6 of 24 snapshots. Readers still decide the record |
| **Always publish, and let each gateway leave estimates out** | Chosen |

It deletes `DeliveryMonitor`, the committer's wait for a gateway, three heartbeat fields, shedding by area and the ranking of media types.
Shedding now has one input, the work time of the snapshot itself.

- Each standard query has one encoding with priority at a time. When it ends, the waiting estimates that are no longer the newest lose their turn.
  A prefetch is dropped, `latest` reads the head again, and a read by ID goes to the background.
- A subscription omits values only after the gateway took over a period for what was then the newest estimate. A rule by the subscriber's
  lag would have omitted them for a slow client or a replay too. The status is `superseded` instead of `published`, so that an old program that tests for `published` finds values.
- Background threads have a niceness of 10. `SCHED_IDLE` leaves 0.3% of a busy core, so any other program on the machine would stop histories and alarm examinations.

## What the tests found

My first version starved the newest estimate twice, in virtual time. Alarms and the decoding of shard copies outranked its encoding; they now share one
queue in order of arrival, and a gateway with a backlog ignores the copies. And a superseded read was encoded in the background, but still decoded its blobs with priority.

## Measurement

`benchmarks/reader_overload.py --snapshots 12 --duty-cycle 0.3`: 40,000 buses, both gateways on 30% of one core, and 20 readers that never pause. Alternating runs on a busy machine.

| | Before, `b68aa0c1` | After, `aaa63d6e` |
|---|---|---|
| Hits; partly stale; skipped | 10; 1; 1, twice | 12; 0; 0, three times |
| Estimates that the four readers of `latest` received, of 48 | 21, 22 | 42, 41, 40 |
| Their age: median, ms | 1,303; 1,305 | 1,244; 1,386; 1,189 |
| Maximum, ms | 18,751; 28,704 | 5,554; 3,839; 5,674 |
| Responses to the other readers | 59, 65 | 47, 46, 46 |

The goal of 2 s is met on one gateway and missed on the other, which stayed 3 to 5 s behind without falling further. The background threads had 43% of the
gateways' CPU time, far more than their weight. I suspect the throttling by signals, which lets a thread run for 6 ms at a time, but did not isolate it.
Without throttling, neither version skipped, and the maximum was 770 and 692 ms.

## Replaced tests

| Removed | Replacement |
|---|---|
| `DeliveryTest`, two tests of `StreamTimingTest`, and one each of `ClockStepTest` and `LoadSheddingTest` | They required the deleted feedback. `LateProposalsStartNoShedding` requires complete estimates under the same delays |
| `SubscribersGetSkips...`, `ReadersOfDecidedSnapshotsGetSkips...`, `OnlyTheAreaOfTheSlowGatewaysIsShed` | The same overloads, with no skip or stale zone, and a bounded lag |
| `ConvergesToTimelyDeliveries...` | The same total work, without the delivery's share |
