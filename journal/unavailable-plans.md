# Publishing without the newest store

## Problem

A store is down during some switching. A second loses its disk, and the third fails before repair has run. Two of three stores
accept writes, but the current plans are on neither. Every node that had restarted waited for them, so nothing was published.

## Options

| Option | Verdict (reasoned, only the last was built) |
|---|---|
| Acknowledge plans with three copies | One failed store would stop switching |
| Store the same blobs again | A layout's references depend on the history of renewals and stores, so a lost layout cannot be rebuilt bit for bit |
| Store all plans at each start of a coordinator | Misses the case in which only a worker has restarted, and costs every start a full plan |
| Append an empty version, planned from scratch | Puts a storage fault into the operators' log |
| **The node that lacks a blob reports it, and the coordinators clear the list of planned layouts** | The existing planner then derives the version again from the model's layout. No cost without the fault |

The evidence is "not found" from a majority, which an acknowledged blob gets only after the loss of a disk. A needless report costs
one planning. Safety is not involved: a pass names its plans by digest, whichever layout listed them.

## What the simulator found

The first version passed the case in which only workers restart, and failed 6 of 154 seeds that had the fault.

- Caches were keyed by digest, but a store's address is the digest and the snapshot ID. After a switch and its reversal, the lost
  layout had the digest of the model's intact one, and its retries kept that from ever being requested.
- A restarted coordinator waited 5 s for the previous manifest, only for `last_fresh_snapshot_id`. Its own report now ends that wait.
- An activation's reply compares networks, which needs a checkpoint too. Gateways got the same fallback as coordinators.
- A chattering contact gives many checkpoints one digest. Going back one per failed read took 400 ms each.
- Only a gateway's read path lacked a plan, so new estimates were published but unreadable there. It now reports plans too.
- That made a restarted gateway give up after asking drained stores. "Not found" now counts only once the membership is known.
- Subscribers with values stop at the first estimate that only the failed store has. That stays: events have no gaps.
