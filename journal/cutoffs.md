# When to stop waiting

The first sections describe release 0.1.0. [Three late cutoffs](#three-late-cutoffs) replaced that design.

## The problem

The design gave each stage a fixed cutoff: frames 400 ms, zones 550, feeders 700, shards 850. With all four workers of
the preset confined to one core, the cluster published stale zones in 13 of 30 snapshots, although the complete estimate
needed only about 750 ms. A fixed cutoff cannot tell a stalled zone from a slow cluster. An estimate with a stale zone is a
miss however early it comes, and a complete one at 1.2 s is a hit.

## Options

Fixed cutoffs (before `ab2147b`) against cutoffs that move back, by at most 400 ms, while inputs keep arriving (`ab2147b`).
Three alternating runs of 10 snapshots each, on a host with a load average of 70 to 95:

| Confined | Cutoffs | Hits | Longest wait per run, ms |
|---|---|---|---|
| All workers on 1 core | fixed | 5, 6, 6 | 1353, 1058, 975 |
| | moving | 10, 10, 10 | 1165, 1158, 1091 |
| Everything but etcd on 2 cores | fixed | 8, 10, 9 | 1443, 793, 968 |
| | moving | 10, 10, 10 | 1015, 1063, 1062 |

A stall makes no progress, so it is still cut off early. With one zone of the preset sleeping 3 s on both twins
in every snapshot, 15 of 15 estimates had exactly one stale zone, with a wait of 728 ms at the median and 793 ms at
most (load average 87).

The first version also let workers extend their zone timeout by their rate of progress. `589653b` removed that: once a
worker runs only a few passes at a time ([overload.md](overload.md)), a started zone finishes quickly unless it is stalled.

## Wrong guess: wait whenever the last factor can still arrive

The feeder cutoff first moved whenever the last factor was expected by 1,100 ms. But the downward pass takes about half
as long as the upward one. In simulation, workers slowed 16 times lost 3 of 4 snapshots entirely, while those slowed 12
times published all zones and those slowed 25 times over a third. The cutoff now moves only if the last factor is expected by
850 ms, and no slowdown of the nine tried from 1 to 100 times lost a snapshot.

## Other decisions

- **Coordinators own the cutoffs.** A worker runs an incomplete pass only when a coordinator requests its factor. The same
  message triggers retransmission, and reaches workers that received no slice at all. Workers need no wall clock, so a
  worker with a fast clock cannot give up early.
- **Cutoffs stop shrinking below a period of 500 ms.** At 100 ms, pure scaling would leave 7 ms for the zones and 27 ms
  for the commit. Neither scheduling jitter nor an etcd election scales with the period. Snapshots overlap instead.
- **A silent stream is always waited for.** The design proposed to stop waiting after several snapshots. Then an estimate
  can commit before the returning stream's first frame arrives, and withhold buses that were measured. We pay a wait of
  400 ms while a stream is down, which is within the deadline. This was not built both ways.

## Three late cutoffs

**Problem.** The cutoffs above were counted forward from the snapshot's time, and moved only while frames kept coming. A gap
between prompt phasor units and late meters ended the wait at 400 ms, with a second of the deadline unused. Early cutoffs
gain nothing: complete inputs go on at once anyway.

**Design** (`13333c7`). Count backward instead. The commit cutoff stays at 1,400 ms. The solve, the shards and the manifest get
300 ms, and the last upward pass 150 ms, which gives 1,100 and 950 ms. The rules that moved the cutoffs for frames, pending
streams and the factors' rate are gone.

Hits of 8, in three alternating runs of a local cluster on a 6-core VM. The new build also has the new estimator.

| Streams | 0.1.0 | Three cutoffs | Median wait with three cutoffs, ms |
|---|---|---|---|
| Meters 500 to 900 ms late | 1, 1, 1 | 8, 8, 8 | 1,028; 986; 1,022 |
| All jitter from 100 to 900 ms | 6, 7, 5 | 8, 8, 8 | 990; 990; 987 |

[docs/performance.md](../docs/performance.md#late-streams-and-failing-machines) has the long runs on separate machines.

**Fixed or measured.** With fixed cutoffs, a cluster whose attempts take over 450 ms skips every snapshot that lacks a stream,
and so never publishes the three estimates that would make the stream silent. With the adjustment switched off,
`SlowClusterStopsWaitingInTimeAndWaitsAgainOnceItIsFast` fails. The measurement is in the commit record, because a
slow coordinator with its own measurement would give up first, and win with the worse estimate. The shortest of three counts, so one fault
moves nothing. This was not run on a large real cluster.

**Wrong guesses.**

| Guess | Evidence | Result |
|---|---|---|
| No cutoff needs to move for a restart | 1 of 4,000 simulator seeds of mode `single` then had stale zones (seed 200488) | A late start gets two resend intervals |
| That extension needs no limit | Attempts started after 1,360 ms and were skipped (seeds 103227, 112319) | It ends one interval before the commit cutoff |
| A second attempt should wait while shards arrive | A faulty worker's trickle of shards delayed it beyond the cutoff (seed 101255) | It waits only if it would have a stale zone |
| The input cutoff can end the wait abruptly | One cluster saw the meters up to 985 ms late, apparently because its clocks led the replayer's by 60 ms. It had 494 hits in 500. Five misses came about when an incomplete attempt's delay ends, and the three that were read back lacked streams | Since `841de0e` no incomplete attempt starts during a burst. The repeated run had other VMs, so it does not isolate this change |

**Left at that time,** and taken up below. On three servers, two snapshots took 927 and 956 ms when a machine failed 144 and 207 ms after their time, which is just before the
commit. A second round of etcd's election would explain that, but its log does not record elections. A switching storm defers the
attempt beyond the freeze cutoff, and an election after that exceeds 750 ms too (simulator seed 535744 at `1cf669b`, 870 ms).

## An election after the input cutoff

**Problem.** Two limits of the simulator had been weakened: the 750 ms counted from a version's append, and elections took at most 200 ms
in seeds with late or dead streams. With both restored (`71e591d`), 7 of 60,000 seeds of mode `single` failed. Five had waits of 786 to 916 ms
(see [the restart window](switching-storms.md#the-restart-window)), one was skipped, and one had stale zones.

An election of 460 ms, a hedge of 30 ms and the delivery leave until about 1,000 ms to start the commit. But with a newly dead stream and a
failed worker or coordinator, the commit started after 1,100 ms, because only the agreement of both twins proved that a frame was absent.

| Option | Verdict |
|---|---|
| Earlier cutoffs | Not built: meters 900 ms late would be lost |
| Run the incomplete attempt in advance, and commit it at the input cutoff | Not built: it doubles the work and the stored bytes whenever meters are late, and a coordinator that is cut off would still have to wait for its twin |
| One worker on another machine confirms | Not built: on three servers, the surviving worker often shares the coordinator's machine |
| **Two of three stores confirm** (`c18d886`) | Chosen. Stores are on three machines, so one of the two works and has heard every working gateway. In the unit test, a dead stream and a failed machine together cost under 1,000 ms |

The first version used the manifest's three stores for all areas. They then heard from every gateway, and the test of the traffic per node failed (67 peers
against a limit of 58). Each area now has its own (`8740664`).

**Races that the simulator found or that a late election opens.** Each has a unit test.

| Seeds | Cause | Fix |
|---|---|---|
| By reasoning | Fixed delays order a good and a bad outcome, but an election releases both appends at once | The delay of a bad outcome ends only 50 ms after etcd has answered. The early skip's own timeout did the same, and is replaced |
| 2525446 | After the election, a change for the next snapshot went first. The commit's comparison failed, and the round had expired | A round whose commit was tried lasts 100 ms longer (`1c805d3`) |
| 2067117, 2084752, 2685994, 2065509 | A shard counted as overdue one resend interval after the solve. A faulty worker that still sent keepalives had prevented the hedge, so its twin was asked at that same moment | The interval counts from the hedge |
| 2085525 | The attempt without the overdue feeder finished first, with 460 ms left | It waits while the better attempt's workers are alive (`99c2933`) |
| 2515347 | Only a complete set of factors started a second attempt, so one dead stream excluded another's late frame | Any attempt with all known frames does (`0f1462a`) |

Seeds draw other histories after any change of the messages, so the unit tests are the lasting evidence.
