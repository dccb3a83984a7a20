# The status was healthy before a store had checked its disk

Found by black-box testing. Two stores returned in turn with corrupt blobs, the status was healthy within 2 s of each,
and the replacement of the third disk lost the estimates. Afterwards the status was healthy again. The scrub also began anew at each
restart (K51), so old data might never be read.

Synchronization compares indexes, not contents. And a corrupt blob is deleted from the index, so once all three were, nothing recorded it.

| Option | Verdict |
|---|---|
| Wait for one scrub after each start | 30 days are 1.5 TB: over a day per machine at the scrub's rate, and hours at a disk's. Nobody would wait, so it protects nobody |
| Check a random sample | Finds half a disk of zeros, but not one damaged file |
| Trust a segment once the scrub has read it at its present modification time | The permanent segment changes every two minutes and can have hundreds of GB. `rsync -a` keeps that time |
| **Follow the files' change times across the store's own writes, and check whatever else changed** | Chosen |

No program can set a change time, so every write, copy or restore of a file shows. Corruption beneath the file system does not, but it
is no likelier at a restart than at any other time. The scrub finds it, and its first find makes the whole disk unchecked: the disk is
then known to be the one faulty disk that the promises allow.

The index is compared only at the start. SQLite checkpoints it later than the write, and a comparison while running would have
made the status flap. A deleted blob stays in the ledger until it is written again or expires, which reports the loss of a last copy. A segment that is
deleted or replaced leaves no list of its blobs, so the ledger keeps one blob of each as a sample. Three empty disks leave no trace on any store.

The first version kept such a blob for ever, and the fault test with a corrupt disk then never became healthy: a flipped byte in an index
key gives a reference that no store ever had. An acknowledged blob had a second copy, whose store has it or misses it too. So a store drops
its list once it is synchronized and all its peers are checked and miss nothing.

## Cost to a rolling restart

From a store's start to a healthy status, with 49 MB of blobs, on four cores of a loaded machine; three alternating runs each.

| Restart | 0.2.0 | Now |
|---|---|---|
| Clean | 0.09 to 0.19 s | 0.10 to 0.23 s |
| Every log's change time is new | 0.10 s | 0.72 to 0.92 s |

That is about 70 MB/s from the page cache. At that rate, which was not measured on a large store, a segment of the Cuvara preset takes 4 s
after a crash, and 30 days take six hours after the upgrade or a corruption.

Tests: `IntegrityTest` in `tests/unit/storage/blob_disk_test.cpp`, and `tests/system/cluster/test_store_integrity.py`.
