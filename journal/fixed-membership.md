# Consensus recovery with a fixed membership

[Release 0.1.0](etcd-recovery.md) distrusted every restart, and replaced the restarted etcd member by a learner with a new ID.
It lost nothing by itself, but an independent check found these faults.

| Fault | Cause |
|---|---|
| After a power cut with one of three servers dead, nothing is published | Two disks cannot prove that neither is old, and only three members were supported |
| The same after one process restart while another machine is down | A restart was not told from a restored disk |
| `continue-without` deadlocks the cluster, 3 of 3 times | During a rejoin etcd had two voters. If the excluded member was one, no plan could elect a leader, and the exclusion lasted until there was one |
| Forced on an old disk, it loses estimates without a word | The returning member discarded its log, as at every rejoin |

## Options

| Option | Verdict |
|---|---|
| Keep the learners, and serialize them for five members | Not built. Each disk may hold another membership, so the overlap of quorums would have to be proved for every mix of them, and etcd allows one learner at a time |
| `--force-new-cluster` on the newest log, then add the others | Not built. It runs on one copy until they have joined, one after another |
| Copy the newest member's files to the others | Not built. It needs a file transfer and a rewritten member ID, and does not help a rejoin |
| Same ID, after a barrier entry | Not enough. The leader remembers what the member acknowledged, and an old disk can vote twice in a term. This is the planted bug `rejoin-term` |
| **Same ID, after a barrier or a plan, and in a new term** | Chosen in fd5e55b, which removed the learners |

The price is that the supervisor writes etcd's log: a state record for the term, a log without entries for a lost disk, and
a copy with another cluster ID for a forced recovery. A comment in 0.1.0 said that etcd knows no peer on a log without entries.
That is true, but harmless: it answers the address in the leader's request. A prototype caught up in all eight combinations of
3.4.23 and 3.5.16, 10 and 6,500 entries, and a running and a cold cluster. It served after 0.3 to 0.6 s, except after a snapshot
from a running leader: 5.4 s, the known timeout of etcd's start-up proposal. It votes meanwhile, so the restart that 0.1.0 used
against that delay is gone.

A second price: 0.1.0 replaced a member's database at each rejoin, which also removed corruption that no checksum covers.

## Why it is safe

Let C be the one member whose disk has forgotten something.

**Rejoin.** A quorum without C commits a barrier entry in term T while C is stopped. Everything committed with C's help is then
on that quorum. A candidate that holds a forgotten vote lacks the barrier, so it can win no term above T. C starts in T + 1, so it
neither votes in an earlier term nor listens to a leader that remembers it.

**Plan.** With a quorum of q and a members absent, the participants overlap every quorum in q - a members. That must be two, so
a may be 1 for four and five members. With five, C and two lagging members are a quorum without the entry, and the absent one may be
running. So only three participants start, among them the two newest logs: if three members lack an entry, the one left out is
among them. It must stay out even if its process restarts, so adopting a plan durably ends a log's being current.

With three members, a stopped planner and one stopped peer meant that there was no quorum. With five, the reports can be from
different times, with commits between them. So a voter now waits until every participant has adopted the plan. That also made the
rounds of 0.1.0 unnecessary: the planner's nonce identifies the plan.

**Forced recovery.** The excluded member may be running, with committed entries that the others lack. A higher term does not
fence it: it would acknowledge its own commit index, and serve its own values. So the plan changes etcd's cluster ID, and records
the fork's position in the log's metadata. A returning member compares its log with that position, and keeps and reports what
was dropped. A safe plan takes precedence over an exclusion, so the member's return always ends the wait.

## Telling a restart from a restored disk

| Evidence | Verdict |
|---|---|
| The boot ID, stored on the disk | An operator can stop the service, restore and start it without a reboot. The fault tests do exactly that |
| A token in memory and on the disk, renewed at each start | A copy from the same run has it |
| The log's position, in memory | Exact after a clean stop. After SIGKILL it is up to one poll old |
| Inode numbers with change and birth times, in memory | No copy has them, but a rollback in place keeps them |
| **The last two together** | Chosen |

What remains is a rollback in place, without a reboot, to a copy that has the last polled position before a SIGKILL. It is a stated
condition of the promises. `disks_never_restored` uses the same marker file without the record in memory.

## The new term's cost

A member that starts in a higher term deposes the leader. So it first asks the leader to hand over, which reaches that term without an
election timeout. The table has the longest gap between continuous writes during a follower's rejoin, on loopback on a busy
machine. The versions ran alternately, three rejoins at a time.

| Version | Rejoins | Median | Worst |
|---|---|---|---|
| No transfer | 18 | 177 ms | 263 ms |
| Transfer as soon as one serving peer is heard | 9 | 15 ms | 149 ms |
| Transfer once the leader and a successor are heard | 9 | 12 ms | 34 ms |

## The simulator

`simulate --consensus` runs the supervisor on a model of Raft. It found three defects that the scripted tests on real etcd had not.

| Seeds | Defect | Fix |
|---|---|---|
| 52 of 20,000 | A forced attempt failed, and the next started from a shorter log, but the history still named the first position. A returning member then kept entries of the wrong history, which hid a loss or kept it from voting | A fork without entries is replaced |
| 1 of 40,000 | A voter stopped just after its start, on a peer's reordered message from before the plan | The voters of its own plan count as running |
| Found while tightening the check | A fork added 2³² to the term, so two forks from old disks tied, and a later plan could prefer the earlier | The term is the time in milliseconds |

35 of the first 2,000 seeds hung, and the eight that were read had lost the only log of a cluster that was still being created.
Creating the cluster anew there was tried. It gave one cluster ID two histories, and three seeds with two leaders in a term. It was
reverted: such a cluster holds nothing, and the operator empties its disks. The simulator now injects no disk fault before the first commit.

Seeds 0 to 99,999 then had no violation, with 755,386 power losses, 117,656 old, 63,495 empty and 62,909 corrupt disks, and
63,965 operator commands.

### Planted bugs

[The patch](planted-consensus-bugs.patch) applies to fd51c17, and `PLANTED_BUG` selects one. The three rarest ran at 49bf98b.

| Bug | Failing seeds |
|---|---|
| `trust-disk`: any readable log resumes | 792 of 3,000 |
| `bare-quorum`: a quorum suffices for a plan | 736 of 3,000 |
| `no-barrier`: a rejoin only raises the term | 217 of 3,000 |
| `rejoin-term`: a rejoin keeps its term | 214 of 3,000 |
| `all-start`: every participant starts | 169 of 3,000 |
| `no-fork`: a forced recovery keeps the cluster ID | 91 of 3,000 |
| `silent-loss`: a loss is not reported | 88 of 3,000 |
| `plan-term`: a plan keeps the terms | 27 of 3,000 |
| `unconfirmed`: a voter starts before all have adopted the plan | 9 of 3,000 |
| `lasting-exclusion`: an exclusion outlives its outage | 9 of 3,000 |
| `index-only`: logs are compared without their terms | 2 of 3,000 |
| `newest-only`: the second newest log may be left out | 11 of 100,000 |
| `stays-current`: a log stays current after adopting a plan | 7 of 100,000 |
| `fork-term`: a fork does not raise the term to the time | 2 of 100,000 |

The first generator missed five of these in 4,000 seeds. It allowed a disk fault only after the cluster had been healthy, which under
overlapping faults was about once per seed. A seed now has up to five episodes, most of which begin with a disk fault in a bare
quorum, and a panic of etcd and a fork without a command are violations. The 300 seeds of `ctest` would still miss the rarest bugs, so run
100,000 after a change of the rules.

## Real etcd

- Random crashes during recovery: 60 of 60 histories passed, 15 each with three and five members on 3.4.23 and 3.5.16.
- The deadlock's history, with the second machine failing 0 to 500 ms after the first one's restart: healthy in 12 of 12 runs. Five needed
  `continue-without`; in the others the barrier had already committed.
- On 3.5 the scrub missed the corruption of a running member's database. Its read-only transactions use a cached copy of the last
  batch of writes, which by its source only another write invalidates. The scrub now reads in a write transaction.
- At its quota etcd refuses the writes with which archiving would free space. Defragmenting and disarming in a loop was not built; the quota
  is off, and free disk space is already monitored.
- Directories of 0.1.0, killed during a learner's rejoin, half of them with an old disk too: 12 of 12 opened with their last estimate.
  Ten were ready within 1.8 s. Two were killed just before the promotion, when nothing marks the log as a learner's, and took 41 and 50 s,
  presumably in attempts that chose the learner. If such a log alone is the newest, every attempt chooses it: stop that node, and run the
  command that the status then prints. No run reached that state.

## Times on separate machines

The Cuvara preset under `gridse replay`, on four-core VMs with TLS and a one-core witness. A power loss drops unsynced writes.
Times run from `gridse start`, or from the kill or the command, until a reader has a new estimate. VM speeds vary by up to a
factor of 2. None of the 894 outcomes that a reader received changed.

| Consensus nodes | Fault | Runs | Seconds |
|---|---|---|---|
| 4, with a witness | All lose power, one stays down, and another has an old disk. etcd's log is near its largest size | 5 | 2.0 to 3.4 |
| 5 | The same with a small log, and only one survivor has the last records | 4 | 1.0 to 3.3 |
| 4, 4 with a witness, and 5 | One store is cut off for 25 s during chatter and large changes. Then all lose power, a second stays down, and the third has an old disk | 6 | 4.2 to 4.4 |
| The same | The first store also misses the activation of a model that changes every line | 9 | 5.2 to 7.0 |
| 3 | One is down. Another's consensus process is killed, or all its processes restart | 4 | 1.2 to 2.0 |
| 3 | All lose power and one stays down: `continue-without` | 1 | 1.5 |
| 3 | The same with `disks_never_restored`, unattended | 1 | 2.4 |

The run of 1.0 s
published a first estimate with 39,662 buses withheld, and a complete one for the next snapshot.

## Left open

- A running cluster cannot grow from three members to four. The proofs above assume one member count.
- A loss of only the last entries, whose commit the returning member had not stored, is a warning in its log and not in the status.
  It cannot be told from writes in flight, which a failed leader often has.

## The rules in 0.4.0

| Condition | Action |
|---|---|
| Its log is current | Resumes as soon as that completes a quorum, unless a store has seen a commit that the quorum could lack. It waits up to 2 s for the replies of all stores but one |
| The others have a quorum | Has them commit a record without it, and starts in a later Raft term. An empty or corrupt log is refilled from the leader |
| No quorum; all of three nodes are reachable, or all but one of four or five; at most one log is lost | They stop etcd and compare logs. One quorum starts, which includes the newest log. The others then join it |
| Every node is reachable, and none has a log, or only a corrupt one from an unfinished creation | Creates a new cluster, unless a file `voted.NAME.CLUSTER_ID` beside a `cluster.toml` shows that it has run before, as when the data disks are not mounted |
| Otherwise | Waits. Nothing is published, and `gridse status` says why |

Nodes pass on each other's messages, so one cut link does not prevent a recovery. A member that does prevent one, because its disk is
read-only, or because it has the newest log and its etcd fails three times, withdraws for 10 s at a time and counts as down. So does a running
member that has not completed a read for about 4 s, as when its disk hangs. An etcd that does not serve is restarted after 7 s, and gets
twice as long with each further attempt from the third on.

Running members verify the checksums of their values before another joins them, so that corruption does not spread. Each also
compares its whole database with the others', when it has started and every 10 minutes. `gridse status` is degraded until the first
comparison, and while any differ. A member that differs from all others, which agree, is replaced. In any other case, stop the
node that you trust least and delete its data directory.

A log is **corrupt** if a record fails its checksum, if records that were synced later follow a gap, or if it ends before an entry
that the member has applied, according to its database or to the file `etcd.progress`.

A log is **current** if the node has a boot record for it, `/dev/shm/gridse-CLUSTER_ID-NAME`, which a reboot deletes. The
record identifies the files, so that no copy matches it, and holds the log's position. That position is exact after a clean
stop. After SIGKILL it is the last that the node polled, normally at most 200 ms earlier. If you restore a consensus node's
data in place without a reboot, as with `zfs rollback` or `rsync --inplace`, delete the record. In a container, every restart
counts as a reboot unless `/dev/shm` is the host's.

A node records the number of members when it first votes, and refuses to start if `cluster.toml` has another. Data of 0.1.0 counts as that of at most three.
A store keeps the last log position that the leader has reported in the file `consensus_position`. For `continue-without`, an added store counts if a remaining member has run since it was added.
