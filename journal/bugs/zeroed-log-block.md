# A zeroed block in etcd's log forked the members

Found by black-box testing. One block in the middle of a log read as zeros. After `continue-without`, or unattended with
`disks_never_restored`, the cluster published; a later clean restart turned those estimates into skips, under a healthy status.

Like etcd, the reader took any zeroed sector for the torn end of the log. The member kept its database, which had applied about 200
entries more. etcd skips entries up to the database's index, so that member never applied the new entries with those numbers.

A log is now corrupt on any of this evidence:

| Evidence | Covers |
|---|---|
| After the gap come an entry, a state and another record | A gap in the middle. etcd syncs after such a pair, so the gap had been synced |
| A file does not continue the previous one's checksum | A gap in the older file |
| The database has applied an index beyond the log's end | A lost end. This reads bbolt's `meta` bucket; no API of etcd gives the index before it starts |
| So has the member according to `etcd.progress`, which the node overwrites at each poll | A log and a database that went back together (K2, K3) |

Calling every valid record after a gap corruption was the first idea. But a power loss may keep any sectors of the last write, and two
such members would need an operator and lose their logs. Such a log stays readable, and is only not current. The last two rows rely
on etcd syncing an entry before it applies it, which `shouldWaitWALSync` in its source ensures.

## Databases that differ (K4)

A value's checksum is valid in a forked database. So each member reads all keys, values and revisions from all members at one revision,
after its start and every 10 minutes. etcd's `HashKV` would be cheaper, but says nothing if two members have compacted differently.
The comparison does not delay voting, since one paused peer would then delay a recovery; it delays health. Only a member that all others
contradict, and that agree, replaces itself.

## What cannot be detected

If a whole disk returns to an earlier state, the only member that knows better is down, and the third lagged, then the survivors' disks
are exactly those of a history in which the power failed at that earlier time. No rule can tell the two apart. The operator can, by
the time: the status and the command now give the time until which the newest log's member voted, and a known loss needs `--accept-loss`.
Under `disks_never_restored`, nobody is asked; that is the setting's meaning. `test_storage_conditions.py` has the case as an expected failure.

Cost: a stopped member reads the zeros at its log's end once more, and a running one writes 51 bytes five times a second without a sync.

Tests: `LostEntriesTest`, `MemberWhoseDatabaseDiffersIsReplaced` and `OperatorIsToldWhatContinuingDrops` in `tests/unit/storage/consensus_test.cpp`.
