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

## Second round

The medians still grew by up to 66 ms after a return, and single snapshots by 283 ms.

### Method

Faults at random times rarely hit the 15% of a period in which a snapshot is in flight. Each machine now followed a fixed
schedule, with two thirds of the failures 0 to 200 ms after a snapshot's time, and two thirds of the returns from 500 ms
before it to 100 ms after it. A run has 24 slots of 10 s, four of them without a fault. A machine is killed, paused,
partitioned, or killed behind a partition, for about 4 s. The last kind stands for a power loss, but keeps the page cache. A
temporary patch logged every message.

The first such run had waits of 874 and 1,129 ms, so the earlier maximum of 656 ms had come from the timing of its faults.

### Causes

| Symptom in the trace | Cause | Change | Before | After |
|---|---|---|---|---|
| One worker computed the whole network | A coordinator that returned from a partition heard the stores 200 ms before most workers, and evicted four of five | Evict only after 1 s with the stores' quorum (`e1f72d9`). The two intervals of `0da6c18` are less than the 700 ms that a reconnection can take | 874 ms | 252 and 201 ms in the same slot |
| The healthy stores and etcd were slow after a stateful machine's restart | Handshakes, the voters' scrub, etcd's snapshot transfer, inventory scans and model reads ran during the snapshot | Start them in the [idle phase](../docs/architecture.md#the-idle-phase) (`271d82a`) | 329, 493 and 1,129 ms on twelve machines; in the last, one healthy disk also stalled | 255, 242, 262 and 238, 330, 198 ms in the same slots |
| | | Mean reads and inventory pages during a snapshot after a return, twelve / three | 139 / 564 kB | 2 / 91 and 20 / 66 kB |
| A returning store received twice the writes of the others | Its peers had queued 2 s of messages for it | Drop the queue when a connection attempt fails (`35a59dd`) | 10.0 against 5.7 MB | Not isolated: restarts no longer fall into a snapshot |
| Twins repeated the downward pass without a fault | Fixed hedge timeouts | [Keepalives](twins-or-hedging.md#when-to-hedge-the-downward-pass) (`1cf2c98`) | p90 of that pass 92 ms | 65 and 63 ms |
| Frames reached the healthy gateway up to 50 ms late after the other's restart | The replayer made about 12 TLS handshakes while it sent them | Probe the gateway, and reopen all connections in the idle phase (`18fc569`) | Longest wait in seven restarts on three servers: 256 ms; median 159 ms | 201 ms; median 169 ms |

A store already postponed bulk reads while it received a snapshot's writes. That reacts only after the snapshot has begun,
and cannot stop a transfer that started just before. The clock predicts the snapshot. The price is that a restarted node
waits up to 1.5 s, and that repair runs in only 62% of the time. A lower CPU priority for recovery was not built: most of
the cost is inside etcd and the kernel of the healthy machines.

### Result

Waits in ms, as median / maximum (snapshots more than 50 ms above the median without a fault). Failures of the etcd leader are in
the last column only. All 732 snapshots were hits.

| Code | Deployment | Without a fault | Machine down | 4 s after its return | Leader, maximum |
|---|---|---|---|---|---|
| Before | Three | 146 / 196 (1 of 41) | 149 / 198 (1 of 12) | 161 / 202 (2 of 12) | 510 |
| All but the replayer's change | Three | 142 / 176 (0 of 41) | 158 / 309 (1 of 28) | 159 / 256 (3 of 28) | 322 |
| All | Three | 143 / 181 (0 of 41) | 166 / 269 (3 of 24) | 158 / 195 (1 of 24) | 305 |
| Before | Twelve | 284 / 363 (2 of 41) | 293 / 392 (6 of 30) | 301 / 1,129 (6 of 30) | 515 |
| All but the replayer's change | Twelve | 253 / 298 (0 of 41) | 265 / 350 (1 of 30) | 264 / 344 (3 of 30) | 434 |
| All | Twelve | 208 / 257 (0 of 41) | 211 / 299 (6 of 28) | 200 / 333 (2 of 28) | 517 |

Each code version ran once, on other VMs, and the later ones also have a faster estimator and write path. The order of the
three servers' failures changed after the first run, in which 14 of 20 had hit the leader. So the rows compare fault
effects within a run, not waits between runs. In the last run, one worker also crashed with SIGSEGV and restarted. That build
had a known out-of-bounds read in the estimator, in code that `c9e4e67` replaced.

The last run also had 120 of 120 hits with a switch in every snapshot, half of them mid-flight (at most 470 ms). Then each of the
three stateful machines in turn lost its disk: 90 of 90 hits, three copies again after 10 to 16 s, and the 120 earlier
estimates read back byte for byte.

### Left

The 750 ms limit and a limit of 50 ms on the medians hold. **A limit of 50 ms on every snapshot does not**: 12 of 104 exceed it,
by at most 76 ms. The traces of the longest ones show two causes.

- **Redundancy also hides noise.** These VMs' disks stall for 50 to 200 ms in up to one snapshot of ten. With three stores
  the other two answer; with one down, the snapshot waits. Likewise one VM stopped for 25 to 35 ms in every 100 ms
  under load, presumably at its host's CPU quota, and delayed the feeders whose twin was down. A fourth store would not
  help, since each blob still has three copies.
- **Lost capacity.** Each of two gateways decodes a different half of the frames first. One gateway on one core needs 60 to 130 ms
  for all of them, and its partner's failure raised the median by 13 and 41 ms in the last two runs. Giving both the
  same order would remove the increase by making every snapshot as slow. While a gateway was silent, the reader also
  received some estimates 50 to 70 ms after the commit instead of 20 to 30. That is unexplained, and did not occur
  in network namespaces on one machine.

Two suspects were wrong. A returning worker's first pass is slow, but it rejoins as a backup and hardly any result waits for it. And a
restarted coordinator delayed nothing that the traces show.

## Split votes

**Problem.** On three servers, one of them 20 ms away, two of 67 faults had cost 927 and 956 ms.

**Method.** Three such clusters ran side by side under field conditions, with etcd's log at level `info`. Every 6 s the leader's machine was paused for
1.3 s, 100 to 220 ms after a snapshot's time, which is just before the commit. The VMs differ in speed.

**Cause.** Four long waits were examined, and all had a split vote. The two survivors were in different sites, and timed out within 10 ms of
each other, so each voted for itself. Pre-vote does not prevent that. In two of them, the first candidate had also been ignored because the other's lease on
the dead leader had not run out. Each of these costs one more timeout, which etcd draws from one to two times the configured one.

| Election timeout, heartbeat | Wait without a fault, p50 | With one: p50, p90 | Over 600 ms | Terms for 64 faults |
|---|---|---|---|---|
| 150 ms, 25 ms | 223 | 432, 683 | 7, at most 763 | 71 |
| **100 ms, 10 ms** (`20635df`) | 240 | 373, 526 | 1, of 859 | 70 |
| 70 ms, 10 ms | 270 | 438, 738 | 11, at most 1,048 | 101 |

Each row has 65 faults. The fourth column leaves out the four that fell on a snapshot with a newly dead stream. At 70 ms, elections also start without a
fault or need more rounds. Two clusters of twelve one-core machines then ran the same 40 faults with 100 and with 150 ms, and reached terms 13 and 11.

**Left.** The tail is shorter, but random timeouts have no bound: the 859 ms were two split votes in a row. Three ways to a bound were not built.

| Option | Why not |
|---|---|
| Disjoint ranges of timeouts per member | Three ranges need 50, 100 and 200 ms. The first is too short, and the lease of the last delays every election |
| Keep the leader in the remote site, so that the survivors are neighbors | Every commit would take another round trip between the sites |
| Supervisors choose the successor | etcd's API can transfer the leadership only from a working leader |
