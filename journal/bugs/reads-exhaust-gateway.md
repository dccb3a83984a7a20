# A viewer's reads exhausted a gateway's memory, and stopped the alarms

Found by black-box testing. 600 reads of `/network`, each for another version, took a gateway from 90 MB to 4 GB in seconds. In another test,
1,500 filtered reads of a version that no snapshot uses stopped the alarms for over 20 s. The leads add that each read of the alarms was its
own write to etcd.

## Cause

The quotas count requests, whatever they cost. Only reads of old estimates waited before they loaded anything. Every other route loaded at once,
and then waited with its data in a FIFO task queue, which the evaluation of alarms shared. Each filter planned its version again.

## Fix

Every route was audited once. A read now waits in a `ReadQueue` before it allocates anything, so the number of running reads bounds both the memory
and the length of the task queues.

| Routes | Running | Notes |
|---|---|---|
| Without parameters, such as `/v1/alarms` and `/v1/status` | 3 each | Equal requests share a read that has not started, which keeps them linearizable |
| Topology, changes, calibration, findings | 16 | One planning at a time; the last planned version serves every filter |
| `/network`, `/corrected-network` | 1 | |
| Live estimates and events, except all voltages of the network or an own area | 16 | No timeout, because an event stream must not end |
| Old estimates, histories | 4, as before | Their log records: 32 |
| Audits, weights, activations, backups, changes, frames | As before | See bugs/whole-network-memory.md and bugs/frame-decoding-memory.md |

The first three kinds get 429 after 20 s of waiting. Decoding and the alarms have priority over the encoding of responses.

The audit found two more paths. The prefetch of up to 256 queries held no quota, so it could accumulate, and kept all their bodies. And its duration was
the gateway's delivery time, with which a viewer could make the cluster shed feeders. Now only the standard queries count, and no other prefetch starts
while the last is unfinished.

| Option | Verdict |
|---|---|
| `limit_concurrency` on each route | Not built. 600 consoles that open the same version would get 429, although they share one load |
| A limit on the number of waiting reads | Not built. It needs a number per route and network size, where one timeout fits all |
| A cost model in bytes and CPU time | Not built. The cost of a filter is known only after its plans are loaded |

Cost: a cached network can wait for one uncached read of each other client.

Tests: `tests/unit/api/route_limits_test.cpp` and `tests/system/cluster/test_read_overload.py`.
