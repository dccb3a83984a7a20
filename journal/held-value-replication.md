# Copying held values between the gateways

## Problem

Workers use one gateway's whole frame. A gateway that has missed messages lacks held values or has outdated ones, and its frame can be the one that is used.

## Options

| Option | Result |
|---|---|
| Release its frames last while it may lack a value | Large streams [missed the cutoff](bugs/silent-meter-delays-stream.md). A shorter delay [lost against 25 ms of latency](bugs/nearer-gateway-wins.md) |
| Discard its values if the other gateway had no outage then | [Revived old values](bugs/reconnect-revives-retained-value.md), [lost all after two resets](bugs/two-resets-discard-holds.md), and [missed common outages](bugs/staggered-reconnect-keeps-hold.md) |
| Also exchange the outage times every 50 ms, and delay only the gateway that connected later (`f93e38ff`) | Passed its tests, but has the same discards |
| Send every value to the other gateway | Not built. With holds on all points, it doubles the work without any fault |
| **Request the missed values during and after an outage** | Chosen. The frames become equal, so their order no longer matters. All rules above are deleted |

## Merging

The newest time cannot win. A gateway that reads a backlog dates old messages later than the other one dated their successors. Each state instead has
the time until which it is known to be the point's last message, which is the source's progress while the connection lasts. A state replaces another if it is
known until that one's last arrival. If it is known until the start of this gateway's connection, it is current here too, and heartbeats confirm it.
A retained message proves no such time, because its successor may be unretained, so it is ordered by the device's time.

Points are matched by a digest of their rows. A rolling restart that corrects a ratio therefore copies no misscaled value.

## Checks

`HoldReplicatorTest.EveryRunningGatewayHoldsExactlyTheLastValues` stalls, disconnects and crashes two gateways with different latencies in 300 seeds, and compares each frame of
each with the published messages. It fails without the merge, and without the rule for retained messages.

A randomized script ran on real processes with three seeds of 150 s, about 4,200 checks in all. Its faults had their own generator, so that the builds got the same ones.

| Build | Outdated | Missing |
|---|---|---|
| 0.2.0, which ends no hold at a switching | 532 | 42 |
| Discarding | 4 | 44 |
| Discarding, with `f93e38ff` | 5 | 40 |
| Copying | 0 | 0 |

With `f93e38ff`, every missing value had no time, and both gateways had had a fault since it was sent. The five outdated ones were in the snapshot 1 s before the end of a long pause.
A gateway that resumes from such a pause now drops its overdue frames.

## Cost

No message without an outage. During one, 20 requests a second per source and peer, each for up to 4,000 points. A disconnect transfers all held points twice, which by
that rate takes 1.5 s each for 120,000; this was not measured. A gateway of 0.2.0 does not answer, and counts as failed after 2 s.
