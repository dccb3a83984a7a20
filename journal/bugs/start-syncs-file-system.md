# `gridse start` waited for every program's writes

Suspected during black-box testing: two clusters on one file system stalled together for about 25 s. That stall was not reproduced, but the suspected cause exists.
`gridse start` called `syncfs` to make the copied configuration durable. With 400 MB of another program's unwritten data, on a loaded machine, that call took 0.7, 4.8 and 2.9 s.

| Option | Verdict |
|---|---|
| Sync every file in the machine's directory | Built first. With 13,000 files, as 30 days of segments have, it took 16.4, 6.0 and 3.9 s under strace |
| **Sync all but the segments, which a store syncs when it checks them** | Chosen. A copied segment is [always checked](healthy-before-scrub.md) before the status is healthy |

Cost: three more `fsync` calls per checked segment. A file that `cluster.toml` names outside the machine's directory is not synced.

Test: `tests/system/cluster/test_start_sync.py`. The sync of a checked segment has no test.
