# A restored cluster did not refill an empty disk after a power loss

Found by black-box testing; 0.2.0 has both. The cluster was restored from one whose stores had other names. After a power loss with one empty
disk, the status was healthy although that disk lacked blobs. Three such disks in turn lost 4 of 4 estimates. After a plain power loss, its workers needed 31 s to load their plans.

**Cause.** A blob's reference keeps the foreign names, and only the membership record says which stores replace them. That record needs etcd, so after a power loss the stores
scanned each other without it, found nothing that names them, and counted as synchronized. The initial record has `store_version` 0, which also stood for no record. So its arrival
started no new scan, and redirected no pending read or write.

**Fix.** No record is its own version, `kUnknownStoreVersion`. A store neither scans nor answers a scan until it has a record, and counts as unsynchronized.
A scan without a record and a second one after it would work too, but would delay every start by a poll interval.

**Cost.** Stores do not repair each other after their start until a coordinator has read etcd. Until then they acknowledge no write either.

**Tests.** `StoreTest.EmptyDiskOfARestoredClusterIsRepairedAlthoughTheMembershipArrivesLate` and `StoreTest.PendingOperationsOfARestoredClusterFollowTheFirstMembership`. Both fail without the fix.
