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

## Significance

Limits used to apply to the estimate alone. Model errors persist, so the delay does not average them out: a bus whose
true voltage is just inside a limit can be estimated just outside it for hours. `alarm_benchmark` counts the alarms whose
named element is truly within its limit when the alarm is raised. Each cell is false alarms / all alarms, at 40,000 buses.

| Estimator, conditions | 0 σ | 2 σ | 3 σ | 4 σ |
|---|---|---|---|---|
| 0.1.0, field, seed 1, 300 snapshots | 669 / 731 | 658 / 716 | 658 / 714 | 660 / 715 |
| Error model, the same input | 0 / 68 | 0 / 58 | 0 / 58 | 0 / 54 |
| Error model, field, seeds 2 to 5, loading limit 0.8 | 5 / 359 | 0 / 298 | 0 / 271 | 0 / 259 |
| Error model, harsh, seeds 6 and 7, 150 snapshots, loading limit 0.8 | 13 / 150 | 1 / 104 | 0 / 84 | 0 / 70 |

The expectation was that the margin would do most of the work. It does almost none by itself: the old estimator had no
sigma for a loading, and its voltage sigmas were far too small. Nearly all of the gain is the error model's, and the margin
removes the last 1% to 9%. Three sigmas would have sufficed in these runs. The default is 4, which costs another 5% of the alarms
under field conditions, because seven networks say little about a tail.

Clearing needed a rule too. A bus that loses its readings no longer becomes unobservable. It falls back to its prior, usually
inside the limit, which would have let lost data clear an alarm. The full margin would be too much: a bus with a sigma of
0.013 pu could then never leave an alarm in a band of 0.1 pu. So clearing takes half of it.

The loadings in those runs had an RMS error of 0.002, a largest error of 0.34 and a coverage of 96% under field
conditions, and 0.008, 0.21 and 91% under harsh ones. The largest published loading was 1.33. A flow is the nominal
admittance times the voltages plus a stored current correction. That costs 12 bytes per branch as three 32-bit floats,
which the estimator itself rounds to, so offline and stored flows have equal bits.

## One snapshot ID for several areas

The list reported the oldest area's snapshot ID beside alarms of newer snapshots. Cutting the list at that ID would keep one ID
with both meanings, but a stalled area would then hide every other area's new alarms, and the stored state has no earlier values
to show. So `evaluated_snapshot_id` is now the newest, and `complete_snapshot_id` the oldest. Only this design was built.

## Mistake

`PUT /v1/alarms/settings` looked idempotent, so the Python client hedged it like any request. But a copy held by a paused
gateway would be applied when that gateway resumed, over any later change. The settings now have a version, which the
client sends.
