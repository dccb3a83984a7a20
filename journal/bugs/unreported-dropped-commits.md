# Dropped commits were not reported although evidence returned

The journal had recorded these as the remainder of [a resume on an old disk](resume-on-old-disk.md) (J1) and of [`continue-without`](continue-without-old-disk.md) (J2).

## A store is the only witness

A returning member cannot tell acknowledged entries that it had not applied from writes in flight, and its disk may be gone. Its machine's store has the leader's applied position,
but overwrote it with the next one. So did a store that started too late for `continue-without`.

The leader's announcement now has the forks and the resume positions, and a store compares its position first. It reports a dropped one until the operator deletes a file.
A fork records the largest position that the stores had reported, whose loss the operator has accepted. A member that holds `etcd.lost-ID/` tells the stores, so that one loss needs one acknowledgement.

## Sixteen further resumes

The members kept only the newest 16 resume positions. An unbounded list would grow in every message. Deleting the positions once all members serve is unsafe, because a paused member
still looks as if it served. The list now has a `checked_term`, which advances when every member serves *and* has passed the newest position on. Beyond the newest eight, it keeps the unchecked
positions with the lowest indexes, which show the most to the member that has been absent for longest.

## The command asks

With one lagging, one absent and one wholly restored machine, no reachable byte differs from an earlier power loss, and `continue-without` took the second for granted. It is needed only when the members cannot rule out the first.
So it now refuses without `--no-disk-restored` or `--accept-loss`, and says why. The former is refused when there is evidence of a loss. Requiring `--accept-loss` always would have taught operators to override that evidence.
A script that has the bare command of 0.4.0 needs the option. Test: `test_continuing_on_an_old_disk_is_reported_when_the_newer_disk_returns`.

## What remains

- After a wrong `--no-disk-restored` or `disks_never_restored`, the loss is reported only when the absent machine's member or store returns.
- A store learns a position up to 200 ms after the commit. If the returning member had not applied such an entry either, it goes to `etcd.superseded/` without a report.
- With five members, a second one that leaves after more than eight unchecked resumes can miss its position, if eight more follow.

Cost: up to 500 bytes in each announcement, and one more write of `etcd.resumes` per resume.

Tests: `test_store_that_returns_reports_the_records_that_no_log_has`, `AnyNumberOfResumesKeepsTheEvidenceForAnAbsentMember` and `StorePositionIsDroppedOnlyBeyondAResumeOrAnUnacceptedFork`.
