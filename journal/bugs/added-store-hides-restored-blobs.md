# Adding stores to a restored cluster made its estimates unreadable

Found by black-box testing. References name their stores. When stores were added under the names of the backup's cluster, readers
asked only those, which were still empty, and gave 503 until the repair had reached the blob. Only repairs and backups asked the others.

| Option | Verdict |
|---|---|
| Reserve the backup's names at the restore | Does not help clusters that are already restored |
| Keep a new store `joining` until it has its copies | A joining store has no copies assigned, so that needs a second placement |
| Let every read try every store | A slow store would send each hedged read through the whole cluster |
| **Try the other stores once a majority of the blob's own report it absent** | Chosen. An acknowledged blob is on a majority, so ordinary reads never get there |

Test: `ReadsFromAnotherStoreWhileTheNamedOnesAreNewAndEmpty` in `tests/unit/protocol/store/store_test.cpp`. Cost: once the stores have
changed, a read of a blob that is lost asks all of them.
