# The cost of a gateway

## Problem

The gateways took 207 ms of CPU time and 200 MB per 40,000 buses, where the goal of the whole cluster is 260 ms and 200 MB. An overloaded one delivered the newest estimate 5.7 s late.
All figures here are from four cores of a saturated machine, under field conditions with TLS and a switch in each snapshot.

## Profile

`perf` with DWARF stacks at f0a576c7, on 80,000 buses, over 18 snapshots after 12. The memory is jemalloc's heap profile of one gateway with 40,000 buses.

| Per 40,000 buses, both gateways | CPU ms | Memory of one, MB |
|---|---|---|
| Frames, slices and their timers | 70 | 23 |
| Examinations of alarms, and loading their scopes | 56 + 8 | 18 |
| Screening for alarms | 5.4 | |
| Sockets and TLS; thread switches | 28; 13 | 9 |
| Decoding shards | 14 | 27 |
| Encoding responses | 12 | 15 |
| Plans and layouts | 7 | 15 + 8 |
| Sum, with the rest | 254 | 132 |

The least that the read path needs is one decoding of the voltages, 2 ms, and one response under TLS, 3 ms.

## Changes

| Change | Its own gain |
|---|---|
| A recovery is examined among the neighboring feeders if their readings alone reproduce the published values of both snapshots. A doubt stays there if its violation was found there | Examinations in `alarm_benchmark`, seeds 1 to 3, snapshots 31 to 250: from 22 to 9.5 ms. In the first 30: from 34 to 21. The same confirmed alarms, 51 clears for 48, and none wrong |
| The delay of a lone sensor loads one snapshot instead of two | Half of 3.1 loads per snapshot; not timed |
| Shards, responses and layouts stay cached for 1.5 or 3 periods instead of 20 s | The gateways' memory at 80,000 buses: from 530, 538 and 561 MB to 387, 371 and 358. That includes the other changes of the same hours |
| Those caches grow with the gateway's areas | By arithmetic: from 23 areas on, one snapshot's responses exceeded the fixed 32 MB, and from 36 its shards the 16 MB |
| A shard copy is decoded at its first read, unless all areas have readers. The first gateway of an area, which clients try first, evaluates its alarms and counts its coverage | An unread gateway decodes no shard. Not timed |
| The other gateway reads a progress key of 20 bytes instead of the alarms | 23 kB per area and snapshot |
| A feeder that switching has merged is no longer sought in all areas | It loaded every area's layout, in each snapshot of its alarm |
| OpenSSL reads and writes through our own BIO | Three copies of each byte fewer; not timed |

**The gateways' whole CPU time shows no gain:** 498, 432 and 446 ms at 80,000 buses before, and 612, 412 and 395 after, alternately, at a load average of 70 to 245. The later build also aggregates.
Snapshots 8 to 19 include the first confirmations of the alarms, at 22 ms each.

## Overload

`reader_overload.py --snapshots 12 --duty-cycle 0.3`. In 1.66 s of the late gateway's event trace, its main thread ran for 37 ms and waited 575 ms for the core.
Its other threads ran for 138 ms, by `perf` mostly those with a niceness of 10. I suspect that the scheduler amplifies the lag of a heavy thread at each stop, but did not isolate that. So the priority is now ours:
once a timer is 50 ms late during a background task, none starts in the first half of a period, and no large response in the last quarter either.

| Age of `latest`, ms | Median | Maximum | Responses to the other readers |
|---|---|---|---|
| Before | 949; 1,019; 998 | 5,846; 4,292; 5,388 | 59; 52; 64 |
| Only responses wait | 866 | 2,441 | 37 |
| All background tasks wait | 700; 812; 1,079 | 1,282; 1,862; **4,192** | 37; 33; 32 |

Every snapshot was a hit. The machine's load average rose to over 200 about the time of the last run, and other programs shared the gateways' core. It is not measured on a quiet machine.

## What failed

| Attempt | Result |
|---|---|
| The short timeout for inputs too | A lagging evaluation read them again, and three tests failed |
| The small scope also for recoveries that need new values | One more round trip before the full scope. Dropped without a measured gain |
| An evaluation stores its result after the whole backlog | With short caches, alarms were withheld for 20 periods while both gateways repeated the work. It now stores after a period |

## What stands in the way

- **Alarms are still evaluated on an area's gateway.** Evidence from the workers would save the screening, 5.4 ms, and part of one decoding. But the preset has 50 alarms in an area, whose elements need their plans and values anyway,
  and aggregation decodes the same shards. I chose the examinations, which were ten times as large.
- Ingest was then the largest part, and each frame is decoded on both gateways. A client that reads from both doubles the read path too.
- A gateway holds its areas' whole plans, 15 MB each, although a response needs only the nodes.
- `GET /v1/alarms` reads every area, and so does an area's first claim after a takeover or an activation. The kept causes of all areas are one blob.

## Second round, for release 0.5.0

The goal was 60 ms and half the memory per 40,000 buses for the pair. **Both are missed:** the CPU time fell by 12%, and the memory by 3 to 10%.

`time_breakdown.py --scale 2 --no-trace`, with 9549eddd and the new build at the same time on the same four cores, at a load average of about 60.
The network is the one that I profiled. The new build also has other changes of those hours, in the allocator and the estimator. Waits on those cores say nothing, so none is given.

| All three gateways, 80,000 buses | Before | After |
|---|---|---|
| CPU ms per snapshot | 457; 426; 465 | 403; 371; 411 |
| Pss, MB | 399; 396; 393 | 386; 356; 366 |
| Slices, kB per snapshot, in one traced run each | 2,252 | 1,512 |

| By `perf` in the third run, ms per 40,000 buses | Before | After | Change |
|---|---|---|---|
| Decoding frames, and their digests | 20.9 | 12.5 | `FrameCatalog` has 40 bytes per sensor, with its default variances. It takes 5.5 MB instead of 13.6 |
| Cutting slices | 16.1 | 11.1 | The second copy is omitted, and a batch has one `FeederLayout` per plan. A group shares its feeders' routes: 2.5 MB instead of 6.5 |
| Frozen values | 5.5 | 4.3 | Prefetching |
| Aggregates | 17.0 | 11.8 | Inlining, and no complex division by a ratio of 1 |
| Responses | 10.8 | 8.7 | Mostly the allocator's fewer page faults, I assume |
| Decoding shards and layouts | 15.8 | 16.0 | |
| The solves of examinations | 27.3 | 26.0 | |
| Main threads, with the frozen values | 98.8 | 87.9 | Fewer slices, shared zone results, one preload per layout |
| All | 230 | 201 | |

**Omitted slices.** A gateway tells the other which frames it begins to cut. The other then only names such a frame to the workers, which request a slice that has not arrived after 20 ms.
Nobody waits for a notice, so gateways that run in step both send, and a dead one costs nothing. The workers sent 62 requests in 16 snapshots, each with about 430 frames.
A frame that a gateway has announced but not delivered, as over a broken link to the worker, is 20 ms later than before.

**Not measured,** because four cores do not use them: the I/O threads for large frames, which should take 4 ms per area from a main thread.

### What failed

| Attempt | Result |
|---|---|
| Sensors with equal sigmas share their variances | Decoding fell only from 13.9 to 11.5 ms: the preset has too many different sigmas, so each lookup missed the cache. With the variances in the sensor's entry, and prefetching, it takes 6.6 |
| A `Form` in one register, against a stall in store forwarding | 7.8 and 8.0 ms for the coding of slices. Its two divisions per value remain |
| Prefetching the buses of a response | No change. The rows are read in the order of their IDs |
| Delaying the later notices of a burst by 20 ms, with area nodes | Its gain was not measured, and [commits overtook the notices of conflicts](bugs/delayed-frame-notices.md) |
| Sending the overdue values after a quarter of the period | The other gateway learns of a verdict 400 ms later, which a test noticed, for about 2 ms |

### What stands in the way

- **No part is above 13%, and most wait for memory.** `perf annotate` puts half or more of several loops on the first load of an element.
- The replayer sends every frame to both gateways, and reads every estimate from both. So each decodes the frames and shards, and encodes the responses: about 30 ms per area are the second copy. Only a client that delays its second request can avoid that.
- The second gateway must decode a frame even if it omits the slices, because its verdicts on frozen values need the history.
- The examinations of the first 24 snapshots take 26 ms, and about 10 more on the main thread. They follow the estimator's speed.
- Of the heap per area and gateway, the plans take 15.5 MB, the histories of the values 7, and the decoded shards and responses about 9.
