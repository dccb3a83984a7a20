# What a failed worker costs

## The problem

On twelve one-core machines, the median wait was 601 ms. Without a coordinator or a gateway it stayed below 640 ms.
Without one of the five workers it reached 682 to 760 ms for four of the five. Nothing waited for a timeout. The survivors
ran their backups in random order, so they finished the failed worker's feeders only after nearly all backups: twice their
usual work, where 1.25 times would do.

## Options

The preset on five simulated one-core workers, with 0.7 ms per compute task and no cost on the main thread. One worker
stops at offsets of 0 to 240 ms from the snapshot's time. The first row reproduces the increase seen on real machines.

| Option | No failure, ms | Stopped at offset 0 | Worst offset |
|---|---|---|---|
| Backups in random order | 272 to 283 | 407 | 419 |
| Backups spread over all workers | 272 to 276 | 409 | 420 |
| Coordinators relay the primaries' progress | 272 | 331 | 378 |
| Both | 275 | 323 | 367 |
| **Both, and 4 passes at a time instead of 8** | 250 | 309 | 339 |
| Both, and 2 passes | 244 | 294 | 338 |

Fewer passes help because a pass that a live primary is still running looks abandoned to its backup. Two were rejected,
since two stalled zones would then block a worker. Workers with four cores or more keep 8.

Promoting backups after missed heartbeats was not built. It needs a timeout, and does not help the snapshot in which
the worker fails.

## Left

A failure still adds 59 to 89 ms in this model, against a goal of 50. About 45 ms is the lost fifth of the capacity, which
only more workers can reduce. Running backups without priority would hide the increase by making every snapshot as slow.
