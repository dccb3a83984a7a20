# One lost blob stopped every later backup

Suspected during black-box testing, and reproduced by corrupting one snapshot in all three stores: `backup create` failed at that blob and wrote no
checkpoint, for ever under `retention = "forever"`. One corrupt blob in a backup likewise prevented the restore of all others.

The traversal threw at the first missing blob. Going on is not enough, because an update skips whatever is below a present blob, and
would never ask for the missing one again.

| Option | Verdict |
|---|---|
| Do not write the ancestors of a missing blob | A restore loses all their other descendants, up to a whole archive of snapshots |
| Read the whole backup in each run while a blob is missing | Hours per run, for ever |
| Save the list of missing blobs before each ancestor | Quadratic in their number |
| **Mark the list as not exhaustive before the first ancestor, and save it at the end** | Chosen. Its entries are further roots of the next run. Only a run that was interrupted in between costs a full read |

An outage looks like a loss, and a checkpoint without its archive reaches less than the previous one. So a newly missing permanent
blob never replaces a checkpoint. A restore cannot be undone, and a better copy may exist, so it goes on only with `--allow-missing`.

Tests: `CopiesEverythingBesideAnUnavailableBlobAndThatBlobLater` and the next two in `tests/unit/backup/backup_test.cpp`, and
`test_lost_blob_does_not_prevent_the_backup_and_restore_of_the_rest`. Cost: while a store is down, each batch with a missing blob waits 20 s.
