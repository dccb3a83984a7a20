# Rolling restarts

## Problem

One machine's failure is already invisible, so a rolling restart only needs to know when the next machine may stop.
`gridse status` could not say that. Reading its code showed that a node counted as soon as it answered a ping, which is
before its etcd member has rejoined as a voter, and before a coordinator, a worker or the other gateway has loaded
anything. Stopping the next machine then loses the quorum.

## Options

| Option | Result |
|---|---|
| A fixed delay between machines | Too long for a small model, and unsafe for a large one or a slow repair |
| A command that restarts the machines itself | Needs remote execution, which operators already have |
| Readiness from the reports that coordinators relay | A relayed report can be from the process before the restart |
| Each node's answer to the ping carries a fresh report | Chosen. `gridse status --wait-s` polls it |

## Result

The preset on three loopback machines with TLS and a switch in every snapshot, at a load average of 35 on 32 cores. Twelve
restarts with SIGTERM, each started as soon as the command returned, three of them with 3 s of downtime: 14 of 14 hits, and a
longest wait of 900 ms. Redundancy was back 0.6 to 1.5 s after each start.

A stopping consensus node does not transfer etcd's leadership. The election fits within the deadline, and a planned stop
thus takes the same path as a crash.

## Protocol versions

The handshake already refused another version, but its message did not name the peer or say what to do, and only a unit
test covered it. Versions must be equal. A range of accepted versions is worth adding with the first release that can speak two.

## Data of another format

The records changed after 2689f81 while every `format_version` stayed 1, because nothing was released. On a data directory of
that commit, the cluster then started etcd, rewrote its log, and stopped with `LayoutIndex of 872 bytes is malformed`. It stopped
only because an old field happened not to be UTF-8.

| Option | Result |
|---|---|
| Raise the records' `format_version` | They are read through etcd, whose recovery has by then discarded a member's log |
| Raise that of `cluster.toml` | Refuses configurations that are still valid, and misses old data under a new configuration |
| A version file per node | Its loss or corruption would stop a node that can otherwise repair itself |
| The version in the name of etcd's directory, as the stores already had it | Chosen. Supervisors check all of their nodes before they start any |
