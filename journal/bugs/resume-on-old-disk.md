# Members resumed on an old disk that passed for current

K3, from [the journal](../fixed-membership.md). One member lags, one is down, and the third has an old copy. It counts as current under `disks_never_restored`, or if it was rolled back in place after a SIGKILL
and still has the last polled position. The two resumed, and acknowledged estimates became skips. The test extends those 200 ms by pausing the node but not its etcd.

| Option | Verdict |
|---|---|
| No log is current after a SIGKILL | A killed process would need an operator whenever one machine is down, against the promise of progress |
| Compare the files' change times with the boot record's | `zfs rollback` restores them too |
| Wait for the [position](continue-without-old-disk.md) of every store | Delays each such recovery by 2 s, because one store is on the failed machine |
| **Wait for all stores but one** | Chosen |

If no reachable log has a store's position, the members wait for the absent one, or for `continue-without --accept-loss`.

The first version compared only the newest reachable log. When the third member returned, all three resumed, and the two old ones elected one of themselves.
The second let no member resume that lacked the position, if a plan was possible. A black-box test showed that a merely lagging member then forced a plan, which a read-only third disk
made fail after it had invalidated two current logs. Now a member refuses only if it and the others that lack the position are a quorum, which cannot happen without an old copy.

## What remains

If the whole disk went back and no other reachable store saw the commits, every reachable byte equals that of a history in which the machines failed at the time of the copy. The promises require
an unattended resume in that history, so no rule can refuse this one.

Cost: without a serving member, a resume waits for the stores' replies: one tick of 100 ms if they run, and at most 2 s.

Tests: `ResumeDecisionTest`, the other case of that test, and `test_store_prevents_a_resume_on_an_old_disk_that_was_never_to_be_restored`. The last two failed before.

## Reporting the loss

When the third member returned, nothing told it that its log and the others' had parted. A follower answers an append below its commit index with that
index, so etcd does not notice either. The database comparison replaced it as corrupt, and the status became healthy.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| Treat such a resume as a forced recovery, with a fork | Exact, but adopting a plan ends a log's being current. A failed attempt after a mere SIGKILL would need an operator |
| Each member writes a counter to etcd, and checks it on its return | No horizon, but it misses the last second, which is exactly the window of a rollback in place |
| Compare the entry at the returning member's commit index | The others' logs hold only 128 MB, and old and new history often reach the same term at the same index |
| **A resume that completes a quorum starts in a term above all earlier ones, and the members keep its first entry's position** | A log that has committed that index in an earlier term proves the loss. Raft excludes a false report |

The term is the time in milliseconds, as a fork's is. Members that start together take the largest that any of them announces, and one that finds a
running quorum keeps its own, so that no start deposes a new leader. etcd stores its commit index only with the next entry, so the database's applied index counts too.

Entries that the returning member had not applied, and a loss before 16 further resumes, were [covered later](unreported-dropped-commits.md).

Test: `test_old_disk_under_disks_never_restored_is_reported_when_the_newer_disk_returns`, for a member that reboots and one that was only paused. The consensus simulator checks that no report is false.
