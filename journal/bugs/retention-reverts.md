# The site's files reverted the retention, and the history expired

Found by black-box testing. The manual had the operator edit `retention` on the coordinators' machines. A disk replacement or a
rotation then copied the site's older file over it. Whichever coordinator committed applied its own value, expiry is final, and the
status showed nothing.

There are two faults: one coordinator could expire what the other keeps, and a copy looked like a decision.

| Option | Verdict |
|---|---|
| The coordinators exchange their values in heartbeats | Fails when the one with the longer value is down and the other restarts |
| Each writes its value into the commit records | The twin that never wins a commit never records it, and a restore would bring back the old cluster's |
| **An etcd key with one entry per coordinator; the longest applies** | Chosen. A commit that can expire compares the key's revision, so a paused coordinator cannot act on an old value |

That alone fails after a rotation and a rolling restart, which revert both coordinators.

| Option | Verdict |
|---|---|
| Every shortening needs a confirmation | Safe, but breaks the documented edit |
| Refuse a value that the cluster has had before | Misses a change made under 0.2.0, which recorded nothing |
| Accept a shorter value only from a file with the same random stamp as last time | Refuses a real edit after any rotation |
| **The site's file repeats its value as `site_retention`, and that value shortens nothing** | Chosen. An edit makes the two differ |

A disagreement is a warning and not a problem, because a rolling change passes through it while the operator waits for health.

A second black-box test found that only `rotate token` rewrote the files. The other rotations distributed a machine's old copy if an editor
had broken its hard link, and a file of 0.2.0 without `site_retention`. Every rotation now rewrites them.

A hand-edited site file still looked like an edit on the machine, so `site_retention` was replaced by a confirmation for former values before its
release; see [bugs/copied-file-shortens-retention.md](copied-file-shortens-retention.md).

Cost: with a finite retention, one comparison per commit, and one repeated commit after each start of the twin.

Tests: `RetentionTest` in `tests/unit/protocol/retention_test.cpp`, and `tests/system/cluster/test_site_settings.py`.
