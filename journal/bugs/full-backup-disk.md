# A full backup disk stayed full after a shorter retention

Suspected during black-box testing, and reproduced on a small tmpfs. `create` deleted expired segments only after it had copied the new blobs, so every run failed.

| Option | Verdict |
|---|---|
| Always delete first | An interrupted run would shorten a backup that had the space to stay whole |
| Delete when the disk fills, and keep the checkpoint as it is | If the run still fails, `verify` and `restore` report missing blobs |
| **Delete when the disk fills, after recording the new limit in the previous checkpoint** | Chosen |

The limit is a field beside the etcd keys, because a changed commit record would break the log's digests. A restore writes it to `gridse/omissions`, and the next commit record adopts it, so
those estimates give 410. The previous backup's latest estimate is never deleted. The checkpoint is rewritten within the reserve that blobs leave free; if another program has used that up, nothing is deleted.

Cost: a run that fails on a full disk can remove estimates from the backup, but only some of those that its success would have removed.

Test: `tests/system/cluster/test_full_backup_disk.py`.
