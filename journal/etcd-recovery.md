# Restarting etcd members safely

This is the design of 0.1.0, last at 86ca8bd. fd5e55b replaced its learners by a [fixed membership](fixed-membership.md).

Raft assumes that a disk never forgets. Stop member C, commit 50 writes on A and B, kill both, and start B on an empty or
old disk together with C: they elect a leader and all 50 writes are gone. etcd 3.4 does not notice. A member cannot
detect an old copy of its own disk, because any marker would be restored with it.

## Options

| Option | Verdict |
|---|---|
| Refuse to start on an empty disk | Misses old copies |
| Detect the loss afterwards from the hash chain | Kept as a second check, but it needs a node that remembers, and the data is gone by then |
| `--force-new-cluster` on the best log | Drops entries beyond the locally known commit index, which may be acknowledged, and runs on one copy |
| **Distrust every restart** | Chosen |

With a quorum of the others, the member is removed and rejoins as a learner. Without one, all three stop, the supervisor
reads the last (term, index) from each write-ahead log, and the best member starts with exactly one other. Any leader then
needs the best member's vote. The price: one member down for good plus a restart of another needs the operator.

The first member plans, in rounds with nonces, so that a delayed message cannot start a third voter. The supervisor does
not parse membership from the logs. If a chosen member has since been removed or is a learner, the attempt fails and the next
safe pair is tried. Five members would need replacements to be serialized, so only one and three are accepted.

As a negative control, the planner was changed to leave out the best log. The tests of the history above then lost the
writes, on an empty and on an old disk.

etcd's database has no checksums, and a learner receives a copy of the leader's. So the client appends a CRC-32C to each
value, and a member checks all values before it reports that it votes, which is before the third discards its log.

## What failed

The scripted fault tests passed at once. Random crashes during recovery, with one disk fault per round, found two
deadlocks. Neither lost data.

1. 1 of 24 histories: a former learner was chosen as the second voter, discarded its redundant log, failed to start, and
   reported an empty disk. One real disk loss then looked like two. A marker now keeps the distinction. The likely cause of
   the failed start was a member list read while its peer was still replaying, so the list must now be equal twice.
2. 1 of 48, introduced while fixing the delays below: a member was not stopped while it knew a leader. A learner has no
   election timeout, and names a dead leader for ever.

After both fixes, 150 of 150 histories passed: 2,400 crashes of one to three members and 600 empty or old disks.

## Delays

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| Slow rejoin of a former leader | The first call is forwarded to the dead leader and dropped | Timeout from 200 ms, doubling, instead of 2 s | 2.5 s or more | From 0.6 s |
| About one learner in five serves 5 s late | Matches etcd's timeout for its start-up proposal. Inferred: the entry arrives inside a snapshot, which wakes no waiter | Restart a silent learner after 600 ms, doubling | Up to 14.4 s | Up to 1.5 s |
| Some bootstraps take 2.1 s | Inferred: each new member waits 1 s per peer that listens but does not serve yet | Start them one after another | 0.14 or 2.1 s | 0.3 s (one run) |

Promoting a learner before it serves would also have hidden the second delay. It was rejected because the member would vote
while its supervisor still considered it safe to stop.

## A 64 s outage on one-core machines with TLS

One member's disk filled and, while it was rejoining, another's was corrupted. Nothing was lost, but nine recovery attempts
failed in a row. The tests above, without TLS and with one client, had shown nothing like it.

- Two of three attempts used the former learner and ran to their growing timeout. A member without a log that is not listed
  as a voter now fails its attempt at once.
- The right pair elected leaders but did not serve. Every hedged attempt to a silent member opens a connection, 33 per second
  and transaction, and etcd then faces all those handshakes on one core. The client now sends one attempt at a time to a member
  that has stopped answering.

The second cause was reproduced on loopback with TLS, each member pinned to one core and all three paused for 8 s. Both
versions ran at the same time, five pauses each. The run on separate machines has not been repeated for this entry.

| Client | Connections waiting to be accepted | Seconds from resume to ready |
|---|---|---|
| Unlimited hedging | 1,089 to 1,583 | 8.0, 31.0, 5.1, 5.2, 6.3 |
| One attempt per unresponsive member | 223 to 269 | 1.0, 1.0, 2.1, 1.0, 1.1 |

## One corrupt disk became two

On three machines, a running member's files were corrupted, and another member restarted 12 s later. The second
discarded its intact database and received corrupt values three times, presumably from the first as leader. The outage
lasted 74 s, with one good copy left. Voters checked their values only at the start and every ten minutes.

Now each voter checks its values when it sees a waiting member's nonce, and the member discards nothing until both have
returned that nonce. A corrupt voter stops, and the two intact logs recover without it. In the test, all three vote
again after 0.7 to 0.9 s.

The first version missed the corruption in one of the test's three rounds. A read that fails, as during an election,
counted as a clean result. Such a check is now repeated.

Confirmed on VMs under the preset's load, on three servers and on twelve one-core machines. In each of six rounds, one bit
of each of about 250 commit records was flipped in a running member's database (the leader's in five), and another machine
lost power for 2 s. Each time the corrupt member stopped itself within 0.3 s of that machine's return, no intact log was
discarded, and all three voted again within 3.1 s. All 72 snapshots were hits, with a longest wait of 989 ms.

## Two voters during a rejoin

A rejoin took 1.9 s on a one-core machine. Meanwhile a commit needs both other members, exactly as it did while the machine
was down, and a learner is promoted only after it has caught up. So a single failure cannot show it. It only prolongs the
time in which a second failure stops commits, and was left as it is.

## A retry storm after each election

With the leader cut off on twelve one-core machines, the others had a new leader within 0.7 s, yet no transaction finished for
1.8 s and a snapshot was missed. The limit above applied only to members that had been silent for a whole timeout. Until
then each of about twelve pending calls opened a TLS connection every 30 ms, and the load caused a second election.

| Option | Verdict |
|---|---|
| Exponential backoff | Not built: an election ends after 150 to 300 ms, just when the intervals become long |
| One repeated call per client | Not built: still a handshake per repeat, and a third go to the dead member |
| **Poll each member's status on an open connection; repeat on two members per term** | Chosen |

The status also names the leader, so calls go there directly and a follower's failure delays none. In the next run, three
failures of the leader gave waits of at most 755 ms, against 1,935 ms for the one before. Thread priorities
([machine-failure.md](machine-failure.md)) changed in the same run.

## A restart loop under CPU starvation

With 48 nodes and 4 million buses on four shared cores, recovered members served for less than 3 s, lost their leader, and
were stopped for the next recovery: terms 15 to 30 in 30 s. Voting reset the backoff each time. It is now reset only after
3 s of uninterrupted service, so the timeouts grow until an election fits.

That run was not repeated. Instead, a wrapper stops and continues each etcd, with independent random pauses. One run each:

| etcd runs for | Pauses | One starved member rejoins after | Three starved members recover after |
|---|---|---|---|
| 20 ms | 200 to 400 ms | 7 s, in the first run | 10 s and 3 restarts |
| 50 ms | 500 to 1,500 ms | 17 s and 1 restart | 46 s and 8 restarts |
| 10 ms | 500 to 1,500 ms | 72 s and 3 restarts | Not within 90 s and 12 restarts |

No recovered member restarted in the following 60 s of starvation. The first row is in `consensus_test.cpp`. The timeout
stops growing at 16.5 s, so an etcd that needs longer to start and elect a leader restarts until it gets more CPU. The
limit stays: with 1% of a core it could commit no snapshot in time, and the limit bounds the outage after the starvation.

## Left open

The marker that calls a learner's log redundant is removed just before promotion. If the quorum is lost then, and that log
is strictly the newest, no safe pair can elect a leader. Leaving the log out would be wrong if the promotion had committed
and another disk is old, so the supervisor keeps retrying until the operator decides. No random history reached this state.
