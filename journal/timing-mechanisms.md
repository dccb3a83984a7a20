# Which hedges and feedback rules to keep

## Problem

A review counted 12 hedges, 10 feedback rules and 58 named durations, and proposed by reading to delete about half. Some had
caused outages. Each candidate was switched off alone, by a temporary environment variable, in `13333c7` or `d394950`.

## On separate machines

The preset with TLS, on twelve one-core VMs, and on three 4-core VMs in two sites 20 ms apart. Each run has 11 measured snapshots, and then 6 in
which one worker is paused 0 to 150 ms after the snapshot's time. The variants ran in turn, with the estimator of 0.1.0. Median waits in ms;
all snapshots were hits. Two variants lost one of their three runs to the schedule.

| Variant | Twelve | Twelve, paused | Three | Three, paused |
|---|---|---|---|---|
| Everything on | 192, 193 | 199, 197 | 186, 195 | 232, 181 |
| No correction hedge: both twins always | 212, 245, 238 | 204, 236, 224 | 199, 207, 182 | 210, 216, 199 |
| No progress relay | 182, 191, 207 | 193, 188, 216 | 184, 185, 162 | 200, 200, 185 |
| Planned costs only | 191, 210 | 201, 190 | 190, 168 | 216, 192 |

## Decisions

| Mechanism | Without it | Decision |
|---|---|---|
| Correction hedge | 20 to 50 ms slower on one-core machines, and no faster with a paused worker | Kept |
| Progress relay, and two of four priorities | No difference above. In the capacity test, which charges only workers, a failure raises the wait from 87 to 123 ms instead of 108 | Deleted in `ad8e157`, with that test's limit raised from 1.4 to 1.6 times. Restored after review, with the old limit: a fault test that fails is a reason to keep a mechanism |
| Measured costs | No difference on equal machines | Kept for [unequal ones](placement.md#measuring), for which only a unit test is evidence |
| Restart with one task per zone, the tracking of stalled zones, and the injected sleep | Not timed. The twin covers a stalled worker. A zone stalled on both twins now costs its feeder | Deleted (`13333c7`) |
| Moving cutoffs | See [cutoffs.md](cutoffs.md#three-late-cutoffs) | Three of four deleted; one measured shift added |
| Separate resend timer for corrections | Loss is now repaired after 150 ms instead of 400 | Merged with the factor request |
| Three publication delays | With one, an isolated coordinator beats its twin in a unit test. 4,000 simulator seeds did not show it | Kept |
| Early skip | 1 of 4,000 seeds of mode `single` skips a snapshot with frames | Kept for a frameless snapshot that delays a later one; the agreement message is deleted |
| Shedding's special cases | See [overload.md](overload.md#one-rule) | One rule |
| Delivery time as a sign of overload | 20 of 20 estimates late | Deleted in `13333c7`, restored in `68581d0` as an input of the one rule |
| Withheld replies | 13 to 20 of 20 late instead of 5 to 7. Answering 429 instead was not built | Kept |
| The second definition of the idle phase | Not measured | Kept |

So the reading was wrong about most of the large ones: they are idle until a machine is small or saturated.

Named durations in `src/protocol` went from 58 to 44, not to 29. Most of that is `timeouts.h` (`0bf35ae`), where 21 constants
became 7, which removes no mechanism.

`4734603` brings that to 37. It deletes one mechanism, the poll for overdue corrections every 3 ms, and merges six durations with another of the same purpose.
The rest differ in purpose, and giving them one name would only hide that.

## Stalled zones again

Deleting the handling of stalled zones also deleted three fault tests, and one slow zone is the first failure that the design must bear. `a6349fe` restores
the tests with another mechanism.

| Option | Verdict |
|---|---|
| As in 0.1.0, restart a slow pass with one task per zone | Not rebuilt: it doubles the work of an overloaded worker, and zones now share a start point |
| **Sample the zone that each pass is in** | Chosen. One atomic write per zone. Only a pass that stays in one zone for five samples is repeated |

The first version entered the zone again as soon as its stall had ended, in the middle of a snapshot. That stall then outlasted the injected fault, and the
restored test failed. The estimate now comes after the factor cutoff, at 1,100 ms instead of 550, since the stalled pass may still finish.

## The rules in detail, at f6a69a79

The architecture page repeated each timing rule of the code with its constants, and every change of a constant outdated it. It now gives only what an operator can observe. This is the text that it had.
One more rule: a gateway whose main thread is delayed starts background reads only in the second half of a period, or 1 s into a longer one, and it runs one encoding at a time per area and media type.

### Primaries, backups and hedges

2. A **worker** starts a feeder's *pass* when every [awaited stream](../docs/architecture.md#late-and-silent-streams) of the feeder has delivered.
   It estimates the zones in one task and sends the feeder's border factor to both coordinators. A later slice starts
   another pass. The feeder's first worker, its *primary*, then stores the inputs. It tells the other, its *backup*, every 10 ms
   which passes it owes. The backup runs a pass only on a correction or a request, if the primary has not mentioned those inputs for 20 ms, or if it takes twice as long as the backup's own passes or beyond the input cutoff. Only then does the backup compile the plan.
3. A **coordinator** selects one factor per feeder and solves the borders between feeders. That is an *attempt*. Each
   correction names the pass that it belongs to.
4. One **worker** back-substitutes, writes the feeder's result as a *shard* to three stores, and reports its digest and
   border values when two stores have fsynced it and the inputs. Until then it sends a keepalive every 10 ms. Its twin
   receives the correction too after 25 ms of silence, or after twice the median worker's time plus 25 ms. A needless hedge doubles either delay, up to 150 ms; it halves in 30 snapshots.
   Bulk data never passes a coordinator.

### The reduction tree

An area does for its own groups what this page says of a coordinator: it hears their frames and passes, applies the cutoffs, selects, sends the
corrections, compares the border values and stores its manifest. With one area, that is the root.

| Step | Message between a range and its parent |
|---|---|
| Offer | A fixed selection of the range's children, with a digest of every pass below it, its gaps, the branches that leave it, and the frames that it shares with other ranges |
| Request | Names an offer, and the stale buses that only it touches. A range that lacks no zone sends its factor without one |
| Factor | The range judges the rows at the borders between its children and eliminates those borders. Of the rows that it cannot check, only the flows at its own border go further, and voltages if nothing below it measures their level |
| Correction | It applies only to the exact factor that was sent |
| Certificate | All shards and manifests below are durable. It lists the manifests, the remaining border values, the missing streams and the zones that are not fresh |

Twins with the same inputs make the same offer, and the first answer is used. Of different offers the better one is used, and the other if that one is overdue.
From 16 cut branches on, factors and corrections take one path per twin, and cross only if a host is silent or slow.
If both hosts of a child are silent for 325 ms, its parent's hosts run it too. A child without any offer at the factor cutoff is left out: its zones are `stale`, and its parent stores their manifests.

The `area` nodes also form a tree in which each pair is the parent of at most eight others and of a few gateways, workers and stores. Notices pass down it. Heartbeats pass up, as one bit per worker
and the names of the stores whose status has changed. A node whose parents are all silent turns to the coordinators.

### Cutoffs

| Rule | Detail |
|---|---|
| Speculation | Once each awaited stream is 1.5 times as late as its recent frames, and the snapshot has [frozen](../docs/architecture.md#topology-changes), a *speculative* attempt runs without them or a stalled zone. It is used if the cutoff selects the same passes; only the manifest and the commit then remain |
| Retransmission | A snapshot that makes no progress for `factors - inputs`, the *resend interval*, has its missing slices, factors and shards requested again |
| Slow clusters | Commit records carry how long the last three attempts took, from the solve to the encoded responses. One that the commit cutoff interrupted counts double, and only with the one before it. If 1.5 times the shortest exceeds `commit - factors`, both `inputs` and `factors` move earlier by the excess, at most by half of `inputs`. While feeders are [shed](../docs/architecture.md#overload), they never move later |
| Late start | `factors` is at least two resend intervals after the snapshot's first frame or restart, but at least one before `commit` |
| Other periods | The cutoffs scale with the period, down to a period of 500 ms. Of `commit`, 550 ms never shrink. A snapshot without any frame that delays a later one is skipped three resend intervals after `factors`, but at most halfway from there to the next snapshot's `commit`. The gateways are asked again for its frames first |

A stalled worker costs 20 ms, because its twin then runs its feeders. If a pass stays in one zone for 400 to 500 ms, its worker
repeats it without that zone, and leaves the zone out of later snapshots until the first pass goes on. After the input cutoff, 50 to 75 ms suffice
unless other passes are waiting. So a zone that stalls on both
twins is the only `stale` one, in an estimate that is committed at the factor cutoff. Any other stall of both twins costs the whole feeder.

### Incomplete results

## Incomplete results

A factor or an attempt is *complete* if it lacks nothing but silent streams that have sent no frame. A replica that is
cut off from some inputs must not win against its healthy twin.

Gateways therefore announce each frame to three stores of its area too, the *frame registries*. A frame is *confirmed absent* once
two of them have reported, 25 ms after the input cutoff, that they know of none.

- A complete factor is used at once. One that lacks only confirmed absent frames is used once no frame has arrived for half a
  resend interval. Any other is used at the factor cutoff. A later frame starts another attempt by the same rules.
- An attempt is committed at once if it is complete. If nothing better is known or in progress, so is one that lacks only
  confirmed absent frames, or whose twin has announced its own attempt. The stores relay the announcement of an incomplete one.
- Any other attempt waits, so that the better one goes first even if the coordinators cannot reach each other: until
  1,100 ms; 1,200 ms if a better attempt or an unused frame is known; and 1,300 ms with a stale zone. The share that it lacks adds up to 25 ms.
- Such an attempt, and a skip, also wait until etcd has been available for 50 ms, so that they do not overtake the twin after an election.

### Topology requests

A gateway forwards a change to both coordinators. Each validates all of its pending changes and tries to append them in
one transaction, as consecutive versions. One wins, and both answer from the log. Each indexes the log's recent request IDs in
memory, which is exact because an append compares the head. An update above 4 kB is stored as a blob first, which keeps etcd small.

A request may wait in a socket for as long as a process is paused. So it carries the head that its gateway knew five seconds of *running*
time earlier. Coordinators look for its ID in the window of that head, and refuse it once a later version has left the window.

### Planning and model activation

Until the freeze, a pending change holds the snapshot's commit. Once a version starts after a snapshot, that snapshot's commit no
longer compares the topology log's head, so appends cannot starve it.

Only the version that a snapshot uses is planned. That starts 95 ms before the snapshot's time, at a period of 2 s, or later if
changes keep arriving. A coordinator sends each changed area its states, and whether the rest of the network supplies its closed ties. The area's hosts store the plans that changed, and
answer with how the area connects those ties. If that changes a supply, the areas concerned plan again. A coordinator plans an area itself if its hosts are silent for 150 ms, or take 400 ms while the other areas have finished.
It then lists the layouts of all areas in etcd as one, so no snapshot is torn. Gateways route the affected slices again. Workers identify work by plan digest, so the factors of all other feeders stay valid.
Slices and factor requests carry the version's tolerances, and a worker that receives newer ones repeats its passes.

A model's first plans never expire. Any other plan is stored under a snapshot ID 300 to 600 periods ahead, and expires with that
snapshot. No later snapshot may use it, so the plans that are still in use are stored again, a few areas at a time.

Coordinators probe the stores, and new blobs [avoid those that cannot write](../docs/storage.md#blobs-that-only-a-failed-store-has). While two of a feeder's
three cannot, an attempt without it starts at the factor cutoff.

## Model activation

A topology version names its [model](../docs/models.md). A gateway validates a new one, stores it, and sends its digest to the
coordinators. Each loads it in the background while switching goes on. Directly after the next commit, or at once if the next snapshot is over 30 s away, it
plans all areas with the current states, stores the plans that differ and appends the version. That leaves the other
nodes most of a period to load them.

Stream indices and readings depend on the model, so slices, frame notices and factors name their *model version*. Workers
and coordinators keep only the work of the highest one that they have seen for a snapshot. Gateways keep each frame's body
and decode it again. A topology request names a model version too, and is recorded or refused only under that one.

### Placement

## Placement

Coordinators balance the feeders' measured costs over the workers, with twins on different machines and sites, and keep the result
in etcd. Workers and stores can be added and drained. [Placement](../docs/placement.md) has the rules and the commands.

A worker runs 4 to 8 passes at a time, depending on its cores. It first runs the feeders for which it is the primary, the longest first.

### The idle phase

| Work | Starts after a snapshot's time, at a period of 2 s |
|---|---|
| A node's start, except on loopback; an etcd member's rejoin | 500 to 1,000 ms |
| A step of a store's repair, scrub or maintenance, or of a [calibration round](../docs/live-calibration.md#rounds); the replayer's reconnection to a gateway | 500 to 1,750 ms |

The times scale with a shorter period. With a longer one, their distances from the previous and the next snapshot stay the same.

### Shedding and backpressure

A skip alone is no evidence of overload: its cause may be an outage, late sources or switching. Coordinators therefore
measure each snapshot's *work time*. That is the time since its last restart during which frames, factors or shards kept
arriving or a worker or the coordinator itself was busy. The snapshot is *saturated* if that exceeds half of the commit cutoff, and
the cutoff interrupted the work. With several areas, one area's frames or one worker alone must have taken that half, because shedding does not relieve the [tree](../docs/architecture.md#the-reduction-tree).

From the second consecutive saturated snapshot the cluster *sheds* feeders, whichever role is the bottleneck, and the
status reports a problem. The admitted fraction is in the newest commit record, and is at least 1/16. It moves toward a work time of
5/6 of the commit cutoff. With *r* as that target divided by the snapshot's work time:

| Snapshot | Next fraction |
|---|---|
| Faster than the target | Times √r, or 1 if the work time divided by the fraction is within the commit cutoff |
| The same, after that return to 1 has failed | Times at most 1.15, or 1 if that quotient is within half of the commit cutoff |
| Slower | Times r², and at most half if it was saturated |
| Slow only because of the tree | Times 1.3 |
| Unfinished, but not saturated | Unchanged |
| The 30th in a row without saturation | 1, so that a slow disk or jittering sources cannot prolong the shedding. A lasting overload loses a few snapshots to this |

The fraction is one of each area's cost. Each snapshot admits different feeders, at least one per area, and the zones of
the others are `stale`. Gateways route nothing to a shed feeder, and do not decode a frame that has only shed feeders.
The first estimate after an overload is still partial, and after a failed return to 1 several are.

Retransmission adds little to an overload. A write is resent only when the store has answered a later, empty write, and a
gateway ignores requests for slices that it is still cutting. A node whose timers are late postpones its hedged reads.

A gateway that has taken over 150 ms for a frame, and finishes it after the input cutoff, withholds the reply until the next
snapshot's time. While feeders are shed, it does so for every frame after that cutoff or after the proposed manifest. This
backpressure leaves the rest of the period to readers. [Performance](../docs/performance.md#overload) has measurements.
