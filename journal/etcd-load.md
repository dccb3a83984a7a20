# The load on a slow etcd

## The problem

At 4 million buses [etcd collapsed](bugs/etcd-collapses-at-four-million.md) after three different triggers, and did not recover under load. The code shows why: the load grew with the latency.

| Feedback | Size with 200 gateways and area nodes |
|---|---|
| Each concurrent call opened its own TLS connection, and each hedge another | No bound |
| A client with an unanswered call polled all members at its hedge delay | 500 requests per second and member, at about 2 ms each. Each worker with a hint added 33 |
| All transactions went to the leader | Raft's heartbeats and the commit waited behind the JSON of every burst |
| A parent that had learned of a record from etcd sent no notice | After a late response to a commit, every node below read etcd, with a write as barrier |

## The design

From 26 gateways and area nodes on, all clients but the coordinators are *throttled*. A burst of fewer takes under half of the election timeout.

- They prefer a fixed minority of the members, and leave one that becomes the leader. So a quorum decodes none of their requests.
- Each has at most 256 / N calls outstanding, and at least two. The rest wait in the client, and are never sent once they have expired.
- After a slow response, a client's requests are twice that latency apart, with jitter. Failures double the interval, up to N times 10 ms. It polls one member per interval.
- In a cluster of any size, a parent passes on as a notice what it has read from etcd.

The members' scrubs and comparisons also have different intervals now, so that they do not all start ten minutes after a common start.

## Measurements

A throwaway program ran 200 clients with TLS against etcd 3.4.23, with an election timeout of 100 ms. Each client wrote two values of 2 kB every 2 s, all within 50 ms, and repeated a failed write.
One more client committed four times a second. In 48 s the leader was killed once, and then all members for 2 s. So 3 elections are needed, and about 10 commits must fail.
Busy loops shared the members' three cores. Each row is one run, on a machine with a load average of 100 to 150.

| Members, and their share of a core | Clients | Elections | Commits within 400 ms, of 192 | Longest commit before the first kill, ms | Others' writes; their timeouts |
|---|---|---|---|---|---|
| 3, a third | Before | 7 | 162 | 765 | 7,099; 352 |
| | Throttled, interval doubled by each slow response | 3 | 181 | 67 | 8,281; 773 |
| | **Throttled** | 3 | 182 | 42 | 8,366; 389 |
| 3, a sixth | Before | 13 | 147 | 611 | 4,146; 392 |
| | **Throttled** | 4 | 178 | 209 | 7,866; 762 |
| 5, a third to a half | Before | 6 | 178 | 1,000 | 8,164; 0 |
| | **Throttled** | 3 | 183 | 217 | 8,497; 241 |

The old clients' handshakes saturated the one core of that program, which limited their load and delayed their timeouts. So this shows the elections and the late commits, but not the permanent collapse.

**Wrong guess.** Doubling the interval for each slow response winds up: one burst counts several times, and clients then timed out although etcd had capacity.

**The election timeout** had grown by 1 ms per node, because the leader's heartbeats waited behind the bursts. They no longer do, so it is 100 ms again at any size.

**Costs.** A throttled client's transaction takes one more round trip, through the follower. After an outage, its first requests wait for up to 1.5 times the longest interval: 3 s with 200 clients.

**Not done.** The supervisor still restarts a member that has not served for 7 s. Each area's alarms still cost up to three transactions per snapshot.

## On many machines

**The question,** which one machine cannot answer: does the cluster of 4 million buses, whose etcd collapsed in three of four runs, now last ten minutes under faults, and does it recover under load from an overload of etcd that is provoked? That needs the same 450 machines.

**The answer,** from one run of `5a2f5fb3` with 340 snapshots, eight switching events in each, and one machine killed or paused every 10 s from the first minute on, 61 in all. After ten minutes I also paused all five members for 3 s, and then ran three busy loops on each one's core for 12 s.

| | Before (`38069c81`) | Now |
|---|---|---|
| Hits in the first 150 snapshots; the goal is 148 | 138 | 147 |
| Hits in the first 300 | 265, ending in the collapse | 296 |
| The provoked overload | Not tried | Two skipped and one late, during and directly after the pause. The next 35 were hits |
| Median wait, ms | 1,055 | 918 |
| Largest error, pu | 1.02 | 0.059 |

The other misses were the second snapshot, which took 3.1 s, and skips of the 137th, 138th and 290th, whose causes I did not trace. The old code was not run again, and the machines were others, so the median is no measured gain.
All six observers of areas passed, and so did the two solving ones, with 131 estimates and [the corrected check of the sigmas](bugs/observer-trusts-area-weights.md). The later changes of the etcd client and of the shedding have not run at this size.
