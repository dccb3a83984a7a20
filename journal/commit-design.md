# The commit

## The problem

An estimate is some 200 shards from several workers, and either of two coordinators may publish it. Any of them can
crash, pause for seconds or replay old messages, and an operator can switch a tie at any moment. Yet every snapshot ID
needs exactly one outcome, under exactly one topology version, durable before anyone sees it.

## The design

Bulk data is immutable and content-addressed, so writing it twice is harmless and needs no coordination. The only mutable
state is two log heads in etcd. Both kinds of append, a commit and a topology version, are one transaction that compares
both heads. That one rule (`log_writer.cpp`) gives:

- One outcome per ID, because each record starts where the head ends.
- No estimate under an outdated topology, because the commit fails if a version was appended meanwhile.
- No retroactive topology, because the append fails if a snapshot was decided meanwhile.
- No need to learn the fate of a timed-out transaction. If it is applied late, its comparisons still hold and its blobs
  are durable, so it is still correct. A coordinator never asks "did I win?", only "what is the head now?".

Safety does not rest on determinism or on clocks. The solve digest covers the corrections themselves, so two coordinators
that computed different bits would collect different shards.

The coordinator is level-triggered: messages only record facts, and one idempotent function starts whatever is due.
Duplicates, reordering and restarts therefore have no code of their own.

## Options not taken

These were rejected by reasoning, not built.

| Option | Why not |
|---|---|
| An elected coordinator with a lease | Failover waits for the lease, 1.1 to 1.4 s in earlier measurements, and a paused leader needs the compare-and-swap anyway |
| Results in etcd | An estimate with its inputs is about 4.5 MB; etcd's default request limit is 1.5 MiB |
| One record per skipped ID | 30 days of downtime would be 1.3 million appends before the next estimate. A range is one |
| Publish a solve although a feeder's shard is missing | Its neighbors' values would depend on inputs that may not be stored, so the audit would fail. We solve again without that pass |
| A twin that saw other frames fetches the winner's inputs and recomputes | It matters only if one twin lacks a frame and the other dies between factor and shard. The second attempt covers that, with a flagged result |
| Forget `request_id`s when their records are archived | A very late retry would switch the breaker again. A key costs about 100 bytes |

## A sick replica must not win

Racing twins have one danger: the replica that lacks inputs can be the first to give up, and publish stale zones that its
healthy twin had. So only complete results win at once. In `CoordinatorWithoutFactorsDoesNotBeatItsSlowTwin`, one
coordinator hears one worker and the other hears all, 650 ms late. With the waiting rules disabled, 2 zones were published
stale; with them, none. The seeded simulator later tightened these rules.

With random message loss in simulation (300 snapshots each, 1 ms per step), no snapshot was incomplete:

| Loss | p50 | p99 | Maximum wait |
|---|---|---|---|
| 1% | 22 ms | 22 ms | 22 ms |
| 5% | 22 ms | 121 ms | 413 ms |
| 20% | 121 ms | 568 ms | 713 ms |

At 1% the twins hide every loss, so retransmission can start as late as the frame cutoff and costs nothing normally.

## Who appends a topology version

The first idea was that the gateway appends the change and everyone replans from the log. Then a version exists before
its plans do, every reader of the log needs a "not planned yet" state, and a change that crashes the planner is already
in the log for ever. Instead both coordinators plan first, store the plans, and race to append.

Workers key their work by plan digest, not by version, so a switch in flight recomputes only the feeders that it changes.
On the preset with a switch in every snapshot, 20 snapshots each on a busy host, all were hits:

| Change sent | p50 | Maximum wait |
|---|---|---|
| 1 s before the snapshot | 225 ms | 411 ms |
| With the frames | 251 ms | 524 ms |
| 30 ms after the frames | 260 ms | 531 ms |

Planning before appending widens the window in which a snapshot commits under a topology known to be outdated. So a
coordinator holds a commit while it has an earlier change pending. In simulation, of 30 changes sent 0 to 29 ms after the
frames, 13 came too late without the hold and 9 with it; those 9 arrived when the commit was already on its way.

## Mistakes

- **A cut-off coordinator evicted the healthy workers.** The guard was "do not move feeders if you hear fewer than half
  of the placed workers". Once the healthy side had removed the cut-off worker, the placement had two workers, one is not
  fewer than half of two, and a coordinator that could still reach etcd kept moving everything to its own machine. In simulation,
  22 of 660 snapshots waited 114 to 420 ms. A coordinator now needs a majority of the stores to move feeders; the maximum is 42 ms.
- **`last_fresh_snapshot_id` was read on the critical path,** with a short timeout and "unknown" as the fallback. The
  black-box checker saw nulls at a period of 500 ms, where that timeout was 37 ms. It also saw an unobservable
  snapshot counted as fresh. The previous manifest is now loaded in advance, and carries the field for every zone that is not fresh.
- **Each coordinator checked "more than one period ahead".** Near the limit one could refuse a change that the other
  records, and the client would get an error for a change that happened. The gateway decides it now.
