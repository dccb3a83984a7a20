# What a machine's failure and return cost

## Problem

On twelve one-core machines, the [fault runs](fault-runs.md) had waits of up to 1,176 ms against a goal of 750 ms, and
three of the four longest followed a machine's *return*. The simulator showed none of this, because its messages and
handshakes cost no CPU time.

## Method

A temporary patch made each node log, per snapshot, message type and peer, the first and last time, the count and the
bytes. Each machine also sent a UDP heartbeat to the client every 50 ms, which dates every kind of fault on the client's
clock, and the client polled etcd for its leader. VMs differ in speed by up to a factor of 2, so the byte counts and the
order of events are better evidence than a difference between two runs' waits.

## Causes

| Symptom in the trace | Cause | Change | Before | After |
|---|---|---|---|---|
| No commit for 1.8 s after the etcd leader failed | [Repeated calls](etcd-recovery.md#a-retry-storm-after-each-election) opened a TLS connection each | Repeat only on members that have a leader (c6e9fe7) | 1,935 ms, a miss | At most 800 ms in 14 failures of the leader |
| Workers read slices up to 500 ms late, so they ran passes in arrival order | Four compute threads starved the main thread on one core | Niceness: etcd, then the roles, then estimation (4190927) | Without a worker: median 819 ms, against 666 ms with all | 674 against 604 ms, and 653 against 584 ms |
| Reads were hedged again and again while a store was down | The store was tried again every 5 s, and one survivor got its whole share | Avoid it until it answers a probe, and spread its share (4f5b467) | Not isolated | In the unit test, only the first read is delayed |
| A restarted gateway received 50 to 65 MB during snapshots | It loaded the model and the plans at once, with hedged copies | Stores send bulk reads between snapshots (fea0963) | 1,108 ms | At most 669 ms in three returns |
| On three servers, frames reached the *healthy* gateway 200 ms late after the other's restart | The replayer opened 64 TLS connections at once on its only event loop | Restart at 8 requests in flight (9f0afed) | Median 376 to 381 ms after a return, against 336 ms | 296 to 318 ms, against 278 to 284 ms |
| A gateway received 1,565 kB per estimate on average, for 1,169 kB of shards | Three replies take one core longer than the hedge delay of 25 ms. The 62% of reads with duplicates took 70 ms, the others 37 ms (medians) | Each reply with a new blob restarts the hedge timer | 62% of reads with duplicates | See below |
| After a server's failure, the other workers received a third of their new plans 1 s late, and compiled them during the next snapshot | A live store asked for a background request, which raised the hedge delay also for the dead store's share | Foreground requests that are already sent time out after 100 ms | 263 ms, against 220 ms in the snapshot before | The read takes under 150 ms in the unit test |

The first three changes went into the same run, so their gains are not separated.

Restarting the hedge timer was mostly a wrong guess. On loopback with one core per machine, no read of 47 snapshots had a duplicated
share afterwards. On VMs, 57% of 366 still did, presumably because a one-core store is itself often silent for 25 ms.

## The etcd leader

The leader's machine was paused for 1.5 s at eight offsets from 300 to 520 ms after the snapshot's time, which is just
before the commit on twelve machines. Those snapshots took 576 to 800 ms, against a median of 620 ms. On three servers, with
offsets from 100 to 230 ms, they took 220 to 511 ms against 252 ms. An election therefore adds up to about 260 ms, and the
goal of 750 ms needs a wait below about 490 ms without a fault.
