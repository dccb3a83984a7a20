# The order of a worker's work

## The problem

The first worker gave every pass to the thread pool as soon as its slices were complete. With a FIFO pool, that runs
breadth first: all inputs, then all zones, then all feeder factors. When the workers were starved of CPU, 15 of 15
snapshots were skipped, 14 with "no worker reported a result": every feeder was started and none finished. Both twins also
computed the same feeders in the same order, so the second twin added nothing.

## Options

1. Breadth first (before `589653b`).
2. At most 8 passes at a time. Each feeder has a primary twin, balanced by cost, and a worker runs its primaries before
   its backups. Workers drop a snapshot as soon as it is decided (`589653b`). This is hedging without a timer: idle cores
   run the backups at once, and busy cores only when nothing else is left.
3. The same, and no pass starts while a shard of that snapshot is being computed or written.

The host was too busy for a controlled slowdown, so 1 and 2 were compared in simulation: the preset on four one-core
workers, each task charged its measured CPU time multiplied by a factor. Four snapshots each; 697 zones in all.

| Slowdown | 1: fresh zones | 1: wait, ms | 2: fresh zones | 2: wait, ms |
|---|---|---|---|---|
| 1 | 697 | 236 to 270 | 697 | 152 to 169 |
| 8 | 273 to 298 | 1262 to 1288 | 513 to 697 | 935 to 1179 |
| 16 | 110 to 155 | 1235 to 1272 | 267 to 301 | 915 to 1035 |
| 25 | 52 to 91 | 1209 to 1249 | 133 to 188 | 953 to 1007 |
| 100 | 1 to 4 | 849 to 1343 | 10 to 30 | 899 to 1021 |

Without any slowdown, option 2 also cut the workers' CPU time from 931 to 654 ms per snapshot, because backups are
cancelled. Its three parts were not measured separately. A first comparison looked even better, and was wrong: the two
programs ran on different cores of a shared host, and the same work took 414 ms in one run and 598 ms in another. The
table is from both programs sharing one core.

The simulation does not charge the main thread, and real processes did worse than it predicted. With workers
stopped for 19 ms of every 20, corrections still competed with new passes that could no longer be used. Option 3 fixes that.
Snapshots published (in part) out of 10, in alternating runs:

| Option | Run 1 | Run 2 |
|---|---|---|
| 2 | 4 | 1 |
| 3 | 8 | 7 |

The same cluster had every snapshot a hit at 4 ms of every 20, so this is about four times the load that it can serve. The other
snapshots were reported as skipped. Resident memory, etcd aside, grew by at most 85 MB during these four overloads, and the first
snapshot after it was a hit in every run.

## No gain without overload

The simulation predicted a third less wait for option 2 even without a slowdown. On twelve one-core machines with TLS, the
median went from 621 to 601 ms (other changes landed between the two runs). The simulation charges only the workers.

The limit has no measurable cost on a many-core host either. Median waits of four alternating runs of 8 snapshots, at a
load average of 125 to 170: 610, 696, 552 and 675 ms with 8 passes; 717, 691, 531 and 629 ms with 32; 759, 664, 501 and 622 ms
without a limit. That noise could hide a cost of tens of milliseconds, so repeat it on an idle host before tuning latency.

## When gateways or stores are the bottleneck

Ordering the workers' tasks does not help then: every feeder is late together. Three ways to shed load were considered.

| Option | Verdict |
|---|---|
| Serve every fifth snapshot | Not built. Snapshots do not overlap at a period of 2 s, so the one that is served is no faster |
| Let one snapshot run past its cutoff and drop the next ones | Not built. Zones that miss the deadline must be flagged or skipped |
| **Admit a fraction of the feeders** | Chosen. It is in the commit record, so both coordinators solve the same set, and an isolated one cannot shed |

Real processes of the preset ran for 2 ms between stops, at a load average of 115 to 175. The host's noise hides the exact
factor of overload, and the runs before and after were not simultaneous.

| Stopped | Published before | Published with shedding | Stale zones of about 697 |
|---|---|---|---|
| Gateways, 12 ms | 1 of 4 | 12 of 15 | 0 to 468, and many buses withheld for missing frames |
| Stores, 30 or 80 ms before and 50 ms after | 0 of 8 | 10 of 15 | 287 to 518 |
| All but etcd, 12 ms | 0 of 4 | 10 of 15 | 516 to 625 |

In all three, the first snapshot after the overload was partial and the second was a hit. Resident memory, etcd aside, was
933 to 968 MB before, 834 to 932 MB at the end of the overload, and 976 to 1,013 MB afterwards. Many of the partial
estimates reached the reader after 1.5 s.

That table predates the last fix under "Wrong guesses", and its first column had the busier host. With the final code at a
load average of 57, stopping the gateways for 12 ms was no overload at all. At 40 ms, 13 of 15 snapshots were published with
missing frames and no shed feeder, and took 1.9 to 8.9 s to reach the reader. With all but etcd stopped for 20 ms, 12 of 15
were published. In both, the next snapshot was a hit.

**Resent writes.** A worker resent each unacknowledged write every 200 ms. In a simulation with a FIFO link of 4 MB/s
to each store, that turned 5.4 MB per snapshot into 42 MB. Deferring a resend while the store acknowledged
earlier writes gave 6.7 MB, but no timeout can tell a lost write from a queued one. A store answers writes in order, so a
worker now sends an empty write as a probe, and resends only if that is answered first.

**Wrong guesses.** The fraction first fell only after skips with late progress. A gateway's backlog hides all progress of
the following snapshots, so it never fell. Halving on every skip was worse: in simulator seed 10453 the only admitted feeder
had no stream, gateways refused every frame, and a healthy cluster kept skipping. A skip without any work now ends the
shedding, even though a gateway that is a whole snapshot behind looks the same.

The simulated tests of stores and gateways at five times their capacity first published too little for their limit of 7
snapshots in 10. They meet it with the probe and three more changes, whose gains were not separated:

| Cause | Change |
|---|---|
| Equally long ranges of feeders differ greatly in cost | The fraction is one of cost |
| A forced growth of 5% caused a skip every ten snapshots | The forced growth starts near zero |
| Repeated requests for slices multiplied a late gateway's work | It ignores them while it is cutting those slices |

## Five times the capacity, on real processes

The runs above have no known factor of overload. `benchmarks/overload.py` measures the capacity first, and
[docs/performance.md](../docs/performance.md#overload) has its results. Two ways of slowing a role were misleading:

- Competing busy loops limit each thread instead of the process, and mostly add scheduling latency.
- With SIGSTOP and SIGCONT from a thread of normal priority, coordinators had 9 and 21 hits of 30 at "five times" their
  capacity, probably because a busy host delayed the SIGSTOP. With a real-time thread they had none.

Gateways collapsed in a way that the simulation cannot show, since it does not charge the main thread. Estimates were
committed, but reading them failed with "none of the stores returned blob". The main thread used 70% of a gateway's CPU
time, with a flat profile, and up to 1 MB from each store waited in its sockets. The event loop serves 64 connections with
frames and 3 with shards in turn, and each hedge timeout requested another copy of the shards.

Each pair ran simultaneously, at scale 2 and a duty cycle of 0.1. The first had the thread of normal priority.

| Pair | Variant | Received | Skipped | Not received | Bus values |
|---|---|---|---|---|---|
| 1 | Unchanged | 15 | 2 | 13 | 5.1% |
| 1 | No hedge while the node's own timers are late | 7 | 1 | 22 | 2.9% |
| 2 | Replies to late frames withheld until the next snapshot | 13 | 1 | 6 | 6.3% |
| 2 | **Both** | 20 | 0 | 0 | 13.6% |

The postponed hedge first seemed sufficient, with 15 of 15 received in a run of its own. The host had become idle meanwhile.
Decoding frames from a priority queue was built and removed: it delivered 8% of the bus values, against 25% without it.

### Gateways with batched decoding

`benchmarks/overload.py --roles gateway --duty-cycle 0.1`, one run each. The host's load and other code differ too, so the
gain cannot be attributed to decoding frames in batches.

| Figure | Before batching, busy host | `3ebcd74`, idle VM |
|---|---|---|
| Capacity; offered scale | 0.26; 1.28 | 0.62; 3.12 |
| Published; of those, late; skipped | 27; 25; 3 | 30; 29; 0 |
| Bus values | 7% | 54% |
| Median and longest wait, ms | 1,794 and 2,235 | 1,988 and 3,388 |
| Peak resident memory before and during, MB | 1,444 and 1,623 | 2,217 and 2,920 |

At `3ebcd74`, scales 0.40, 0.50, 0.62 and 0.78 had 10, 10, 9 and 8 hits of 10, and the overload had none of 30. From the
second snapshot after it, 4 of 4 were hits, with a median wait of 143 ms (153 ms before it) and a peak of 2,544 MB.

### Late deliveries

In that run 29 of 30 estimates were late, but none was skipped, so nothing was shed. A gateway now reports when it had the
previous estimate encoded for its readers, and the admitted fraction follows the fastest gateway.

A profile showed what shedding cannot reduce. Alarms took 27% of the two gateways' CPU time, a third of it to search every
zone for the elements of open alarms. Stopping and continuing 27 threads per gateway took about 20%, which is the
benchmark's own cost. The rest is mostly receiving all frames, shed or not, and encoding a row for every bus, stale or not.

One run each, with a duty cycle of 0.1, at a load average of 20 to 45. Each step includes the earlier ones, and other work
on the write path landed between them.

| Scale | Step | Late | Bus values | Median wait, ms |
|---|---|---|---|---|
| 3.1 | None | 20 of 20 | 39% | 3,106 |
| 3.1 | Shedding by delivery wait, and backpressure once the manifest is proposed | 9 of 25 | 11% | 1,416 |
| 3.1 | Alarms without injections and with a shorter search, fewer copies in the encoding, no busy time | 3 of 25; 37 of 200 | 9%; 5% | 1,256; 1,342 |
| 3.1 | Guards against false starts (`54b9ef0`, on an idle VM) | 8 of 15 | 26% | 1,591 |
| 3.1 | The wait is in heartbeats, and includes the queries of readers that lag | 1 of 16 | 28% | 1,249 |
| 3.9 | The same; the capacity had grown to 0.78 | 9 of 15 | 6% | 1,546 |
| 3.9 | Alarms after the deadline, a smaller sort, a larger first step (`6d3b192`) | 6 of 14; 15 of 100 | 8%; 4% | 1,285; 1,284 |

Timeliness costs most of the values: at the minimum fraction, the costs that shedding cannot reduce take nearly all of the
1.5 s. [docs/performance.md](../docs/performance.md#overload) has the final runs.

**Memory** is bounded. In the run of 200 snapshots it was 2,216 MB before the overload, peaked at 2,403 MB in its first
snapshot, and stayed between 1,855 and 1,998 MB from the 15th on.

**Wrong guesses.**

| Attempt | Result |
|---|---|
| The time for which a gateway has frames to decode shows whether it is still overloaded | It was 100 to 140 ms on an unthrottled gateway and 41 to 584 ms on a throttled one that shed. Removed: the duration of the current snapshot's work shows the end of an overload |
| Any gateway's report suffices | One paused gateway shed two of three feeders (simulator seed 2108035). Two must report |
| A late delivery means a slow gateway | A late frame makes the proposal itself late (seed 2601027). The wait is now compared with that estimate's manifest time, and ignored after a skip |
| Frame notices can carry the wait | With the two guards above, shedding started late and ended early. Probably a gateway with a backlog sent no notice in time, or had no query to prefetch; both were changed together |

## Left

- The first two or three estimates of a gateway overload are late, because the signal is a late delivery.
- Coordinators at five times their capacity with groups (scale 12.5) skipped 26 of 30 snapshots. The cause was not profiled.
- One overloaded gateway whose twin is down sheds nothing. Neither does the pair of one area among several.
- A response has a row for each stale bus, so a reader of the whole network costs the same under any shedding.
- With workers or coordinators overloaded, a quarter of the first 30 snapshots is skipped.
- Stores write the blobs of expired snapshots. They were the only bottleneck at a known factor only in simulation.
- A feeder needs several streams, so shedding relieves a gateway less than in proportion. Admitting feeders that share
  streams would do better.
- With overlapping snapshots (a period of 250 ms), overloaded workers published very uneven fractions, from 2 to 106
  zones at a slowdown of 10. Shedding was measured only at 2 s.

## A recovery that kept failing

When the stored inputs shrank, the stores' capacity test published 2 of 10 snapshots instead of 7. The test was right. A sixteenth of
the feeders now took 200 ms. The controller assumed that 150 ms of that was fixed, extrapolated 950 ms for all feeders, and
admitted them, although they needed several seconds. Four skips followed each publication, indefinitely. At a heavier overload the
sixteenth had been slow enough to hide this. After one failed recovery, the controller now subtracts only the measured delay of
the frames.

## One rule

**Problem.** Once the cluster counted as overloaded, every skip shed more. A burst of switching restarted three snapshots, which looked like
late progress, and an idle cluster withheld 94% of the network. The controller had five cases and a quartic term.

**Design** (`13333c7`). Measure how long a snapshot's work was really in progress, since its last restart, and scale the admitted
fraction by the time available over that. Plain additive increase was rejected on paper: it needs many snapshots to recover from 1/16, and this rule needs one.

`benchmarks/overload.py --duty-cycle 0.1 --capacity 0.5 --snapshots 20` on VMs of 6 or 8 cores. Variants alternated within a VM; the last row had another VM.
From `d394950` the estimator is the new one, which costs the workers more, so the same scale is a heavier overload.

| Throttled | Code | Published of 20 | Of those, late | Bus values |
|---|---|---|---|---|
| Gateways | 0.1.0 | 20, 20, 20 | 2, 2, 2 | 15%, 21%, 10% |
| | Without the delivery time (`13333c7`) | 20, 20 | 20, 20 | 29%, 46% |
| | With it (`d394950`) | 19, 20, 20 | 5, 6, 7 | 24%, 23%, 15% |
| | The same without withheld replies | 20, 20, 20 | 13, 19, 20 | 29%, 17%, 23% |
| Workers | 0.1.0 | 16, 15, 15; on another VM 16, 12, 15 | 0 | 7% to 25% |
| | `13333c7` | 13, 11 | 0 | 17%, 16% |
| | `d394950` | 2, 0, 6 | 0 | 1%, 0%, 3% |
| | An unfinished snapshot keeps the fraction (`681f983`) | 10, 12, 11 | 0 | 9%, 14%, 13% |

With `--capacity 0.2` the last code published 15, 16 and 14. So the one rule is worse than the five cases under a real overload: it starts a snapshot
later for gateways. In exchange, outages, late sources and switching do not start it. With the final rule, and in all but one of the other runs, the 4 snapshots
from the second after the overload were hits.

**Wrong guesses.**

| Guess | Result |
|---|---|
| Reports at the coordinator show that workers are busy | Eight passes that share a core end together, after the cutoff. A simulation skipped 40 of 40 without shedding. Heartbeats now say so |
| A busy worker counts for every open snapshot | With overlapping snapshots the shedding never ended (simulator seed 45). It names them (`be53a14`) |
| No evidence of saturation means spare capacity | The third row of the workers. Presumably their heartbeats were late too |
| A minimum increase of 0.01 | At a fraction of 0.25 it caused a skip every five to seven snapshots. It is now 2% |

Coordinators at a duty cycle of 0.01 published nothing with either release, so the effect of cancelling solves was not measured.

## Asymmetric steps

**Problem.** The goal is that 10% of the bus values arrive on time at five times any role's capacity. The benchmark had counted late values too, and now does not.
The rule above also needed 141 snapshots to end if the work time stayed long, and its test of convergence had been deleted. A log of each snapshot's load showed two defects.

- **It oscillated.** A full step toward the target took workers from a fraction of 0.22 and 409 ms to 0.60 and a skip, again and again. Half of all snapshots were skipped.
- **Shed streams became silent.** Backpressure keeps their frames out, so they counted as absent, and admitted feeders then ran without them.

**Design** (`02b29aa`). The fraction grows by the square root of the headroom and falls by its square. The forced growth of 2% is replaced by an end after
30 snapshots without a sign of overload. Absences of shed streams are not counted. Seed 2786478 then showed that this delayed a dead stream's silence, so
streams that have never delivered still count. Since `8740664` a coordinator's late timers count as work: with its own backlog, it had measured 124 ms of a
snapshot that it could not finish. That last change was not measured by itself.

Bus values on time, in runs of 30 snapshots. The first two rows share their VMs. The others had their own, and their own measured capacity, which varies by up to 1.6 times for gateways, so only large
differences mean anything. 0.1.0 ran at the same scale as the row below it, with a cheaper estimator. The last row also has smaller blobs.

| Code | Workers | Stores | Gateways |
|---|---|---|---|
| 0.1.0 | 24%, 11 skipped | 17% (duty cycle 0.03) | 3% |
| Before (`19266b1`) | 12%, 16 skipped | 11% (0.03) | 2% |
| `1c805d3` | 18% and 15%, 5 and 6 skipped | 8% and 7% (0.05) | 1% twice |
| `c2f9cc8` | 11% to 13%, 6 to 7 skipped | 31% and 33% (0.04) | 1% |

**Gateways miss the goal, under any rule.** At 156,000 buses and a fraction of 0.08, receiving the frames took 700 ms and encoding the response 460 ms. The profile is flat,
and a third of it is the benchmark's own signals. Meeting the goal needs sources that omit shed streams, and a response without stale rows. Both change the API.

**Wrong guess.** Batches of 32 frames per request should have removed most of the fixed cost. At a duty cycle of 0.07 it was worse: nothing was on time, and the shedding
never started. Frames arrived in few bursts, which count as little work, and most rounds had no delivery time. That is [not fixed](#batches-hide-a-gateways-saturation).

**Coordinators** have no clean measurement. Five times their capacity is a network with groups, which costs them about as much as the small one.

## Batches hide a gateway's saturation

`benchmarks/overload.py --roles gateway --duty-cycle 0.07 --frames-per-request 32 --capacity 0.78 --snapshots 20` at `c3e147b`, with a temporary log of each
snapshot's load. Estimates took up to 9.4 s to reach the reader, and only one snapshot counted as saturated. That needs a work time above 700 ms.

| Cause | Snapshots of 20 |
|---|---|
| An interval of more than 150 ms between frame notices counts as waiting for a source. Work times without the delivery were 155 to 515 ms, with last frames as late as 1,224 ms | All 16 with a round |
| **A round knows only the heartbeats that arrive while it exists**, and needs one from each of two gateways. It had one (10) or none (4), so the delivery wait was taken as 0 | 14 |
| No frame arrived before the cutoff, so there was no round | 4 |
| Both gateways reported, but the previous snapshot was skipped, and the work time was below the 300 ms from which a report counts | 1 |

The remaining snapshot had a delivery wait of 2,609 ms and was saturated, but shedding needs two in a row. So the overload suppresses its own signal:
heartbeats come from a timer on the saturated main thread. Presumably batches lengthen each iteration of its event loop; that was not profiled.

**Experiment.** Coordinators kept each gateway's last report across rounds, and used it at any work time. One run each, at a load average of 44 to 55, so only the
start of the shedding is a firm result. The two changes were not measured separately.

| Code | Shedding starts | Received; of those, late | Bus values on time | Hits from the second snapshot after the overload |
|---|---|---|---|---|
| Unchanged | Never | 9; 9 | 0% | 4 of 4 |
| Experiment | With the third outcome | 19; 10 | 7.7%, and 14.5% in the second half | 3 of 4 |

It was not kept, for three reasons. Only the first was observed.

- Recovery takes a snapshot longer. The first fast snapshot still sees the late delivery of its predecessor, which the 300 ms condition exists to ignore.
- A report does not name its snapshot. An old wait minus a newer manifest time looks like slow encoding, which also moves the cutoffs earlier and would lose late meters.
- The shortest wait counts, so the last report of a dead gateway would prevent shedding indefinitely.

A fix needs reports that name their snapshot and expire, and another sign that the overload has ended, such as the lateness of the gateway's own timers.

## The stores' capacity test had become lighter

The test is meant to need 7 s for a complete snapshot, but had a fixed cost per megabyte. When the blobs shrank, `dda7979` tripled that to 13,200 ms. At `c3e147b` each store
receives 0.24 MB per snapshot, which made 3.2 s. The test now derives the cost from the measured bytes. It passed at all nine costs tried from 4,400 to 29,000 ms, with 9 or 10 of 10 published.

## One fraction per area

**Problem.** At 4 million buses any two skips halved all areas, on idle machines ([the bug](bugs/shedding-is-global.md)).

| Evidence for an area's overload | Verdict |
|---|---|
| The busy flags of its workers' heartbeats | Not built. They have no duration for the controller, and arrive 100 ms later per level of the tree |
| The area's busy time, as the root has | Not built. It includes frames that only jitter, so late meters would start and prolong the shedding |
| **Its waits for due passes and for shards** | Chosen. A wait without a result counts only while some worker is busy or the area already sheds, because an outage looks the same |

A skip remains necessary: an area that only has stale zones harms no other. A network of one area keeps the root's measure, which also sees its coordinators.

The controller was tried in `tests/unit/api/overload/isolation_test.cpp`, with 8 areas of 8 groups. The table has the skips of 24 snapshots at 1.3, 2 and 5 times the capacity.

| Variant | All stores | The workers of area 0, which are most of them |
|---|---|---|
| An idle area grows by 1.3 also in a skipped snapshot; the model answered probes at once | 24, 24, 24 | 5, 13, 17 |
| No growth in a skipped snapshot; an idle area grows to a wait of 700 ms | 18, 18, 24 | 4, 12, 16 |
| **It must be idle three times first, and one failed recovery counts for all** | 11, 16, 24 | 3, 8, 17 |

The first row's model was wrong for the stores, so only the last step is a clean comparison. The global fraction was not run in this model. At five times the capacity, one group of eight per area and its manifest are
about all that fits. **Wrong guess:** that an area's short wait shows spare capacity. Areas share stores and workers, and the admitted groups may be those of the fast ones.

**The probe** replaces the test of the full load. In the controller's model, with 0 to 1,100 ms of fixed work, it costs no snapshot in 200. A work time that does not depend on the fraction ends the shedding within 15 snapshots.

### One overloaded node, for a minute

The simulator has 100 areas (`DISABLED_HundredAreas/NodeOverloadTest`), and the node's tasks and messages for one snapshot take 7 s. The processes are
`benchmarks/node_overload.py worker-0 gateway-0 store-0 area-0 coordinator-0 area-0,area-1`: 40,000 buses in areas of 3,000, on four cores of a machine with a load average of about 70. Each ran once.

| Node | Simulator: complete, of 30 | Processes: hits, of 30 | Wait p50 and maximum, ms | Hits of the next 6 |
|---|---|---|---|---|
| Worker | 30 | 30 | 292; 326 | 6 |
| Gateway | 30 | 30 | 261; 693 | 6 |
| Store | 30 | 30 | 311; 440 | 6 |
| Area node | 30 | 30 | 286; 356 | 6 |
| Coordinator | 30 | 30 | 299; 471 | 6 |
| Two area nodes that are twins | See below | 30 | 811; 901 | 6 |

The twin does the work, so these runs shed nothing.

### When both twins are overloaded

The root needs a certificate from every area of its solve. If only the tasks of both hosts of a range were slow, they stayed alive and their factor never came (K440). That is open: a substitution by their parent [was undone](bugs/slow-hosts-skip-every-snapshot.md).
Shards that kept arriving until the commit cutoff cost the snapshot (K441): the area [now withdraws those feeders](bugs/late-shards-cost-all-areas.md).

### A uniform overload on real processes

An independent tester compared the fraction per area with the global one of 9549eddd, on a machine with a load average of 65 to 135. Each case ran once, so small differences are noise.

| Overload | Snapshots | Skips, new and old | Values on time | Misses afterwards |
|---|---|---|---|---|
| Workers, two areas, two cores, slightly | 20 | 4, 12 | 50%, 33% | 2, 0 |
| The same, twice as much | 20 | 11, 16 | 9%, 2% | 1, 0 |
| Workers, two areas, four cores | 30 | 12, 30 | 12%, 0% | 4, 0 |
| Workers, 13 areas of about one group, two cores | 20 | 20, 20 | 0%, 0% | 3, 1 |
| Stores, two areas, two cores | 20 | **11, 8** | 7%, 10% | 4, 1 |
| Stores, two areas, four cores | 30 | 30, 30 | 0%, 0% | 1, 0 |
| Stores, four areas (`overload.py`) | 30 | **12, 7** | 14%, 26% | 3, 1 |

So overloaded workers are handled better, and overloaded stores worse. The simulator showed the same. The table has its skips of 24 snapshots, with 4 areas of 8 groups and all stores at 1.3, 2 and 3 times their capacity, and of 16 with 12 areas at 2 times. Each row includes the earlier ones.

| Variant | 4 areas | 12 areas | Snapshots until all are complete again |
|---|---|---|---|
| One fraction for all areas, as the reference | 5, 6, 19 | 5 | 1 |
| Before | 7, 16, 21 | 13 | 1 to 4 |
| An overloaded area has the longest duration of the overloaded areas that share a worker or store with it | 8, 9, 19 | 7 | 1 to 3 |
| After a failed recovery, the full load is admitted again if it fits twice, as with one area | 8, 9, 19 | 7 | 1 |
| **The wait for the area's manifest counts** | 5, 6, 19 | 5 | 1 |
| The final rule for withdrawals | 5, 6, 19 | 7 | 1 |

An area whose shards were first in the shared queues had shown spare capacity that did not exist. And the manifest waits behind the third copies of all shards, for longer than the shards themselves.

**K520.** With meters up to 1,200 ms late, the first skip of a worker overload sets `is_ingest_counted`: a pass lacks a known frame, and no worker reports itself busy yet. The flag stays until the shedding ends.
After the overload the area waited about 100 ms for its workers, but the 1,100 ms of arriving frames counted as work, so only the probe ended the shedding, after seven partial estimates.
Setting the flag only in skipped snapshots did not help, and was on in that run. Not setting it would have kept the shedding from starting.
Now a skip with slow workers clears the flag, and the first recovery [ignores the ingest](bugs/late-sources-prolong-shedding.md).
