# Publication after the clocks were ahead

## The problem

A snapshot without frames was skipped, for good, on the word of the stores' clocks. One bad time server moves all of them. The cluster then skipped every
snapshot up to the wrong time, and after the correction published nothing until that time.

From inside, a step ahead and an outage look the same: the clocks are far beyond the last record. A frame tells them apart, because its ID comes from the source's clock.

## Options

| Option | Verdict |
|---|---|
| Compare with the monotonic clock | Rejected. It misses a coordinator that restarts during the step, and a boot with a wrong clock |
| Hold back only long skips and the expired ID (a 7-line prototype) | Incomplete. A topology change in the gap got a version that starts in the future, and every later change queues behind it: wrong estimates after the correction. Gateways also kept the refused frames until their memory limit |
| Make topology changes wait for a frame | Rejected. After a restore or a long stop, switch states are entered before the sources are connected |
| Let the frames drive the time, and publish during the step | Rejected. After a real outage, a source that replays its backlog would get old snapshots published under changes that were made later |
| **The coordinator's time stands still at the last decided snapshot while it is unconfirmed** | Chosen. One accessor, so skips, expiry, planning and the start of versions all follow |

The time is confirmed within 60 s of the commit log's head, of the newest frame, or of the newest version's first snapshot. The last lets a change with a current effective time confirm it, from the log, for all coordinators.
A change without one starts at the first undecided snapshot. That is right in both states: after an outage the gap is skipped anyway, and after a step it is the true present.
Gateways refuse a frame that is more than 60 s behind, and are not ready meanwhile. The first version had that text only in the frame's result, which HTTP drops, so the status stayed healthy as for an idle cluster; the test on real processes showed it.

The simulator then found one more leak (seed 1669 at the time): a coordinator that restarts during the step answered heartbeats before it had read the log,
with an expired ID from the wrong clock, and the workers kept it. Seed 12763 found another: a gateway measured a delivery of an hour, and the coordinators shed feeders for two snapshots after the correction.

The limit is 60 s because a step below it costs at most that long, and an idle cluster still reports a short outage at once.

## Frames with the cluster's own time

Telemetry stamps its frames with the cluster time, so one held value confirmed a wrong clock against all other sources. These options were compared by counterexamples.

| Option | Verdict |
|---|---|
| Such frames never confirm | A cluster with only outstations would never resume after an outage |
| They confirm unless any source is behind | One meter with a wrong time zone would block the recovery from a long outage for ever |
| **They wait for 2.5 periods, and then for as long as a source contradicts** | Chosen (`ClockGuard`). A contradiction must begin within a minute after the log's head, as it does at a step. A telemetry source must also have agreed with the cluster before |

A device's time that agrees ends the wait at once. The waiting gateway asks all others, since a frame with a source's time can arrive at any. A contradiction lasts for a minute after its last time.

## What remains

- Sources with the same wrong time confirm it, and so does the lack of any source with a time: an outage of that length gives the same inputs.
- If all gateways restart over a minute into a step, the sources look like slow ones after an outage, and the gateways' own frames confirm the wrong time.
- K620, found by an independent tester: all nodes were paused for 80 s, and an IEC 104 event from 5 s into the pause waited in the socket. The first estimate followed 61.5 s after the pause, and 6.9 s without the event.
  A shorter contradiction would let the gateways' frames confirm a real step between two events of a quiet outstation, which costs the whole step. No other fix was tried.
- After an outage of over a minute, a shortened retention applies only with the next frame, because commit records carry it.
- Clocks that slew, or step by less than a minute at a time, are followed.
- An undated change in the gap can apply to the first snapshot after it although that began up to 1.4 s earlier.

## Replaced tests

Two retention tests of `test_release_fixture.py` waited for a skip on an old fixture without any source. They now send one late, empty frame first; their assertions are unchanged.

`OutageYieldsOneSkipPerSnapshot` expected its 600 skips before any frame. It now expects one for each snapshot up to the next estimate.

`CoversDowntimeWithOneRecord` expected the skip of 30 days before any frame. It now expects none then, and still exactly one after the first frame. Its limit of 50 ms for that
frame is unchanged, and showed that the skip waited 50 ms for the twin, which a long gap does not need.

`test_clock_step.py` expected a snapshot to be decided under the wrong time, and readiness afterwards, which contradicts promise 3. It now requires complete estimates after the correction,
with coordinator restarts and a version in the gap.
