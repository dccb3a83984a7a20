# Members resumed on an old disk that passed for current (fixed in part)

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
The second let no member resume that lacked the position, if a plan was possible. A tester (core11-1) showed that a merely lagging member then forced a plan, which a read-only third disk
made fail after it had invalidated two current logs. Now a member refuses only if it and the others that lack the position are a quorum, which cannot happen without an old copy.

## What remains

If the whole disk went back and no other reachable store saw the commits, every reachable byte equals that of a history in which the machines failed at the time of the copy. The promises require
an unattended resume in that history, so no rule can refuse this one. That is the expected failure `test_rollback_in_place_after_a_kill_is_noticed[data]`.

Cost: without a serving member, a resume waits for the stores' replies: one tick of 100 ms if they run, and at most 2 s.

Tests: `ResumeDecisionTest`, the other case of that test, and `test_store_prevents_a_resume_on_an_old_disk_that_was_never_to_be_restored`. The last two failed before.
