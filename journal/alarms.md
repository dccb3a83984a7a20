# Alarms

## Problem

An alarm has state that no single estimate holds: a delay in progress, the side of a deadband, an ID and an
acknowledgement. Gateways have no durable state, two of them must show the same list, and the work must not delay an
estimate. Only the chosen design was built; the others were rejected by reasoning.

## Where the state lives

| Option | Verdict |
|---|---|
| Workers evaluate their feeders | Scales best, but is on the critical path and makes a shard depend on earlier snapshots, so twins could differ |
| Each gateway evaluates in memory | A restarted gateway cannot know that a bus inside the deadband is in alarm without an unbounded replay, and IDs would differ |
| An event log with one etcd key per alarm | etcd's default limit of 128 operations per transaction is below Cuvara's 190 feeders, so one snapshot's changes would not be atomic |
| **One etcd value: a fold over the commit log, with its cursor** | Chosen. One compare-and-swap orders evaluations, acknowledgements and settings |

Delays count snapshot time, so a gateway that takes over computes what the failed one would have. `alarms_test.cpp`
disconnects each gateway in turn and expects the same `raised_snapshot_id`. The record names its last evaluator only so
that the other gateways do not also fetch every estimate; no lease is involved.

Evaluation runs after three quarters of the period, on the bulk thread, from the shard cache that readers have usually filled.
At half of the period it delayed the readers of an [overloaded gateway](overload.md#late-deliveries).

## What clears an alarm

The obvious rule, "no known value on the feeder violates the limit", clears the alarm when the violating zone goes stale.
Its obvious repair, "and no value on the feeder is unknown", never clears on a feeder with one unmetered spur, and still
clears when a switch moves the stale buses to another feeder. So an alarm stores its elements, and each must be observed
to recover. There is no delay on clearing, because time without data would count toward it.

## Measurements

On the 40,000-bus demo, at a load average near 100 on 32 cores:

| Case | Alarms | Elements | Record |
|---|---|---|---|
| Default limits | 39 | 903 | 6.4 kB |
| Lower limit of 1.5 pu | 209 | 39,871 | 174 kB |

All 51 snapshots of that run were hits, and in the second case an acknowledgement took 58 ms (maximum of 9: 173 ms). The
machine was too loaded to resolve an effect on the wait.

The record is rewritten for every snapshot, so a storm that lasts hours writes 87 kB/s to etcd; its effect on etcd's
memory is not measured. At 4 million buses one gateway should not read the whole estimate. The fold would then be split
by area, with one key each.

## Mistake

`PUT /v1/alarms/settings` looked idempotent, so the Python client hedged it like any request. But a copy held by a paused
gateway would be applied when that gateway resumed, over any later change. The settings now have a version, which the
client sends.
