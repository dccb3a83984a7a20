# Acknowledged estimates could exist on one store only

K1, recorded in [the journal](../unavailable-plans.md). A store misses an estimate, a second loses its disk, and the third is down: reads
give 503, and the loss of that third disk would be final.

## What no design with three stores can keep

Publication must go on while any one machine is down. An estimate that is acknowledged then is on at most two machines with a store. If both
then fail before the first has returned and caught up, no reachable disk has it. So such a design must either wait for all three,
which breaks the deadline at every failure, or have a fourth disk. That is why the promises allow the next disk fault only after a healthy status.

| Fourth disk | Verdict |
|---|---|
| Hints in etcd, as for permanent blobs | Half a megabyte per second into a database that is sized for kilobytes, and with three servers on the same disks |
| **Another store, where there is one** | Chosen |

## What changed

A cluster with more stores had the same weakness without need: a feeder's blobs went to its three usual stores, whether or not they were up.
The coordinators already probe the stores. They now tell the workers which cannot write, and results, manifests and plans name three
writable stores on three machines if there are any. A reference names its stores, so readers and repair need no change. A report expires after
5 s, so a lost message cannot keep a store unused.

What remains is the roughly 2 s until a store counts as down, and every cluster whose stores are on three machines. The default layout has
three stores up to 19 hosts; `--stores 4` or `gridse add --store` gives the fourth.

Cost: one message per worker and probe while a store is down. Nothing otherwise.

Test: `tests/unit/api/spare_store_test.cpp`. `tests/system/cluster/test_known_storage_limits.py` has the case of three stores as an expected failure.

Since 0.4.0 this is a [condition](../storage-conditions.md), and the status reports the loss.
