# Adding and draining nodes

## The problem

The nodes were a list in `cluster.toml`, read at the start. Blob references name their stores and are inside the hash chain,
so they cannot be rewritten when a store leaves.

## Options for a drained store's blobs

None but the last was built.

| Option | Objection |
|---|---|
| A new machine takes over the store's name | The cluster can never shrink |
| An alias from the store to one successor | That disk gets twice the data, and may already hold another copy of a blob |
| Ignore the names and hash every blob over the current stores | Each added store moves a share of the whole history |
| **Keep the active names, and choose a substitute for each other one by rendezvous hashing** | An added store moves a share of the substituted copies |

The choice needs no new transfer code: repair already fetches whatever belongs on a store. It also lets a backup be restored
into a cluster with other stores. A drain is complete when every active store reports that it is synchronized with all
others under the current store version. Stores ignore inventory requests of another version, so no such report can rest on
a list that was filtered by an old membership.

A draining store refuses writes, so a writer that has not heard of the drain cannot count on its copy. An added store gets
none until it has answered, since two registered but stopped neighbors would take away the majority of some feeders.

## What the tests found

The simulator adds and drains nodes during its faults, and erases a store's disk as soon as it is removed. The first 300
seeds had 22 violations, and none after these two fixes.

- The planner skipped writing a plan whose digest was stored, but gave it a new reference with the stores that it would
  choose now. That was harmless while the choice never changed.
- A read chose its stores once. One that began before a restarted node knew the membership kept asking removed stores.

Real processes found a third. Three stores that were added together had each other in their configuration, stopped polling
each other while they were joining, and never resumed. The simulated nodes all start from the original configuration.

## Left

After each change every store scans its whole index once for each peer. With hundreds of stores and a long retention that is
too slow; one scan should serve all peers.
