# Held values as registers

## Problem

`HoldRecord`, `HoldState`, `PointFacts`, `HoldCopy` and `History` kept about 15 times per point, and merging two gateways' copies took eight cases
([the earlier design](held-value-replication.md)). Switchings that the log lacked were copied too.

## Options for the order of two writes

Only the last was built.

| Option | Counterexample |
|---|---|
| The value's time, and a withdrawal wins a tie | A last will has the time of its connection, so it would never end a hold |
| The same, with a withdrawal at its arrival | A value from a clock that is 200 ms slow, and a backlog after the will, are lost |
| The same, with a withdrawal at the time of the value that it ends | A gateway that missed the last value gives the will a lower time, and that value returns at the merge |
| The arrival | A gateway in the middle of a backlog dates an old message later than the other one dated its successor |
| **The device's time between two timed values; otherwise the time until which a write is known to be the last message** | Chosen. The winner must also be known until the loser's arrival. If neither is, nothing is held |

The register has three times, and up to three records, because a value that arrives after a snapshot's time must not replace the one that this snapshot still needs.
`known_until` is not updated per point: it is the progress of the connection on which the write arrived, which `SourceStatus` keeps for the last 64 connections.

## Decisions

- **The poll during an outage stays.** With only one fetch after the gap, a disconnected gateway would hold a withdrawn value for `hold_s`, and its frame would win because it has more values.
- **Holds end from the log,** which now also has a report that confirms an entry or follows an unlogged state. A gateway also applies a report that it forwards, because a frame can leave
  before the next poll of the log, up to 100 ms later.
- **A retained switch report ends only fetched values.** A device that repeats its states always has a recent one, so applying it to all values would end every hold at each reconnection.
- **No pipeline starts before the cluster time is known.** A gateway whose own clock is fast would date values ahead, and hold them beyond their limit.

## A message that is lost unnoticed

"Known to be the last message until T" rests on silence. A gateway that had lost the successor kept extending T, so its older value replaced the other's newer one after any outage of that other.
The register now also has the time after which the write was sent: the last acknowledged probe. A write that was sent after another had arrived is later, whatever either gateway has missed.

| Rule for two live writes whose intervals overlap | Result |
|---|---|
| Never ordered | The simplest. But a stalled gateway then dropped a hold whenever two values came within 0.15 s, in the third seed of `EveryRunningGatewayHoldsExactlyTheLastValues` |
| **By silence, unless each gateway claims to know past the other's arrival** | Chosen. That contradiction proves a loss, and then neither wins |

An unordered pair leaves a withdrawal. I first gave it the earlier send time of the two, and seed 9295 revived an older value through it; the later of two writes follows both bounds.
It must also count as fetched if either was, or an old retained last will ends a hold that the other gateway has seen throughout.

One case is a [condition](../docs/promises.md#telemetry): the older value waits in a backlog until the other gateway's connection has ended, and its successor is lost unnoticed. That equals a new value.
