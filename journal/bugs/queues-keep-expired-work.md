# A slow link's queue kept the messages of decided snapshots

Found by a design review (review-12). Messages expired only while a peer was disconnected, so up to 128 MiB of them preceded the current snapshot.

**Fix.** A message names the snapshot with which it expires (`cluster/message_expiry.h`), and a node drops it when a heartbeat reply says so. Writes and shard copies last one period longer, because a published snapshot still gains from them.

A limit on a message's age was rejected on paper: under a lasting overload every message that leaves is as old as the limit. A deadline by the wall clock would drop current work on a machine whose clock is ahead.

**Tests.** `MessageExpiryTest`, `TransportTest.DropsExpiredMessagesThatWaitBehindALargeOne`. No cluster with a slow link was measured.

**Cost.** A store that is over a period behind loses writes, and gets them by repair. The 1 MiB that a connection holds, and the kernel's buffers, still leave in order.
