# Four known issues about lost data are conditions

The README of 0.3.0 had five. One was a guess, and is [gone](data-directory-ownership.md). For each of the others, two physical states give the cluster the same inputs.

| Issue | The two states | What the cluster owes instead | Replaced test |
|---|---|---|---|
| Two copies while one of three stores is down | The silent store is dead, or only slow. A write quorum of three would make each failure an outage | The status says "2 of 3 copies", and later names the unreadable range. Five copies are available | The expected failure deleted an estimate from all three stores and read it. It now demands the 503, the problem with its range, the metric and `accept-loss` |
| `continue-without` on an old copy | The remaining disks equal those of a power loss at the time of the copy | It prints that time, and reports the dropped records when the newer disk returns | The expected failure demanded the estimate from disks that never had it. It now demands those two reports |
| A rollback in place without a reboot, or an old copy under `disks_never_restored` | The remaining disks equal those of an earlier SIGKILL. Refusing would make every restart beside a failed machine an outage | A report of the dropped records when the third member returns. I assumed that it gives one, and it does not: in one run that member's database was replaced as corrupt, and in another it had not voted again after a minute. That is an open bug | The expected failure of `test_rollback_in_place_after_a_kill_is_noticed` demanded the report while the third disk was absent, and passed by chance when rsync copied the store later than the member. A new expected failure demands it after the return |
| Corruption beneath the file system | An intact sector and a corrupt one that nobody has read | The scrub finds it, and it is never returned | The expected failure demanded a report without a read. It now demands one after one pass of the scrub |
