# Telemetry without failover

## Problem

Phasor units and brokers do not send to two gateways as an HTTP client does: a client must connect to them. Losing that
client must not cost a snapshot, and decoding 120,000 values must not delay the gateway's reads.

## Options

| Option | Result |
|---|---|
| One elected receiver | Not built. The cluster takes 2 s to declare a node dead, which alone is a snapshot; a C37.118 handshake follows |
| A separate role that posts frames over HTTP | Not built. It needs the same redundancy, and adds a hop, a token and a role to operate |
| Two gateways receive everything, each on a thread of its own | Chosen. Frames are already idempotent, so nothing is detected or elected |

The price is two connections per device, and the network model and point map in both gateways.

## A sick gateway must not win

Workers use the first frame that arrives. With one wait for all incomplete frames, a gateway that has just restarted, has
no held values and falls back to pseudo-measurements would win about half of the races whenever one meter is silent.
So the release time depends on the frame's rank: complete at once, then 300, 325 and 350 ms. For the same reason the
timers run on the cluster time, and overdue snapshots are dropped after a pause, when their messages are still unread.
This ordering affects only which of two correctly labelled frames is used.

Not waiting for a point that has missed three intervals broke it. A gateway that had been cut off from a source for three
snapshots took all of its points for silent. Once reconnected, it released a stream with a second source about 50 ms after that source's values,
ahead of the healthy gateway that was still waiting for the rest. A pause had the same effect, and after a short disconnect a held value
had the rank of a healthy gateway. The cause was that absences were counted while the gateway could not have seen an arrival. Now
they count from the end of the source's last outage, and the snapshots that an outage touches have the last rank. The cost is that
a dead point is awaited for three intervals again, by that gateway only.

## Switch states: reconcile states, not events

The obvious design turns each message into a topology change whose `request_id` is the message's digest. On paper it
fails three ways: a cyclic report creates a version each time, a retained message undoes an operator's later entry, and a
paused gateway replays an old state after a newer one. Instead each gateway compares the newest report with the topology
log, behind a barrier, and the later time wins. Two details came from trying to break that:

- A gateway that pauses between its barrier and its request can still log an old state. The correction then has the same
  content and time as an earlier request, and would be discarded as a repeat. So the ID includes the version it replaces.
- A recloser with a one-second clock opens and closes at the same timestamp. The first implementation left it open for
  good. Each new value now gets at least 1 ms more than the last.

A consequence, which a test first took for a bug: a report stamped after an operator's entry reverts that entry.
A second model reviewed the corrected `test_simulated_grid_follows_an_operators_switching`. The extra snapshot is justified,
but the test had become weaker: it accepted any topology version, so a tap that alternated for ever could pass. It now
requires version 2, or 4 after one reversal by telemetry, and the same version and accuracy in the next snapshot.

## What other implementations taught

- The usual C37.118 opening is stop, then a configuration request. pypmu discards both if they share a TCP segment, as its
  source shows. The client now requests first, and sends the stop only between two unanswered requests.
- With TLS and a refused connection, libmosquitto 2.0.11's `mosquitto_loop` returns success at once until the keep-alive
  expires: 1.7 s of user CPU in a 6 s dry run, and one attempt. Polling the socket for errors gives 0.1 s and 26 attempts.

## Measurements

`benchmarks/main_job.sh --telemetry PORT --kill-gateway-every 97`: 40,000 buses, 119,657 points, 14 concentrators at 50
frames per second, 205 topics, 300 snapshots, a switching event every fifth, six gateway kills. All on one 32-core machine
that was also compiling, so the waits say little.

| Run | Load average | Hits | Wait |
|---|---|---|---|
| Normal priority | 40 to 130 | 290 | p50 808 ms |
| `nice -n -15` | 85 to 160 | 300 | p50 746 ms, max 1,357 ms |

The first run's ten misses came in two groups, each of which began before the nearest kill. Nine were skips in the solve,
store or commit stage. At a load of 90 to 150 and normal priority, HTTP input and telemetry both had no hit at all.

Three alternating pairs of 15 snapshots, with `nice -n -15` at a load of 140 to 175, gave median waits of 636, 570 and
536 ms over HTTP, and 753, 642 and 657 ms over telemetry. All were hits.

The telemetry threads take 140 to 150 ms of CPU per snapshot on that machine. `convert_sample` and `match_samples` had 26%
of it, from cache misses on the points; prefetching them brought that below 20%, and the total from 2,834 to 2,567 samples
in 8 s (one profile each). Next would be points stored in message order, and decoding only STAT between snapshots.

## Meters that are 900 ms late

The wait was 3/4 of the input cutoff, 712 ms, so that two ranks of 59 ms still preceded it. It is now 912 ms (`876c5b8`), which leaves 12 ms per rank. That
is too short for the better frame to be committed before the worse one arrives, and a conflict went to the smaller digest, so to either. The
digest's first three bytes now rank a frame by its values. Releasing the worse ranks after the input cutoff was not built: with the broker down for both
gateways, their streams would become silent, and held values would never be used.
