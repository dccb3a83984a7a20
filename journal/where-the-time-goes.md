# Where the time goes

The main job is the Cuvara preset under field conditions, with TLS, a switch in every snapshot, alarms and calibration, at a period of 2 s.

## Method

With `GRIDSE_TRACE_DIRECTORY`, each node logs every message and task with its CPU clocks and its main thread's run-queue delay. `benchmarks/trace_summary.py` ends a node's phase at a message,
and divides the time since its previous phase into **computing** (CPU time of tasks), **messages** (CPU time of the main thread: sockets, TLS, protobuf and the protocol),
**run queue** (runnable without a core), **disk**, and **waiting**, named after the input that ended the wait. `benchmarks/time_report.py` merges the machines.

Half, 90% and last are milliseconds after the snapshot's time, as medians over the snapshots from the sixth on. The shares are those of the nodes that had finished by the 90% mark.
With fewer than ten nodes, that mark is the last node. A phase ends at its last such message, so a repeated pass can end after the next phase.

In short: one machine of 32 cores holds [1.2 million buses](#6-one-machine-after-the-changes), and 50 machines of 8 cores estimate
[4 million, with too little margin](#7-50-machines-of-8-cores-with-the-calibration), both at over 6 times the limit.

**The limit** is 142 ms of CPU time per 40,000 buses, [a sum of bounds](whole-cluster-cost.md#beside-the-goals), divided by the cores, plus 20 ms for the steps that follow each other: borders, two fsyncs and the response.
It has no hypotheses, alarms or calibration. A snapshot in which a stream fails without notice cannot be complete before the input cutoff at 1,000 ms.

## 1. One machine, before the redesign

Commit `b4d65e62`, on an otherwise idle VM with 32 AMD EPYC vCPUs, replayers included. One run per size.

    python3 benchmarks/time_breakdown.py OUTPUT --scale SCALE --parts REPLAYERS --snapshots 20

| Buses | 40,000 | 400,000 | 800,000 | 1,200,000 | 4,000,000 |
|---|---|---|---|---|---|
| Hits | 20 of 20 | 20 of 20 | 19 of 20, all but the first | 0 of 18 | 0 of 10 |
| Wait: p50; p99, ms | 109; 1,030 | 466; 1,330 | 952; a skip | 2,304; a skip | 1 published |
| Typical wait without a failing stream | 105 | 450 | 680 | | |
| Limit | 24 | 64 | 109 | 153 | 464 |
| CPU ms per snapshot, without replayers | 1,574 | 9,647 | 19,272 | 19,501, shedding | 31,877, shedding |
| Replayers' CPU ms | 136 | 1,229 | 2,564 | **13,286** | **27,307** |
| Pss, GB: nodes; replayers | 1.2; 0.1 | 6.6; 1.5 | 13.4; 3.3 | 19.8; 5.3 | 45.5; 11.8 |
| `init`: seconds; GB | 0.6; 0.15 | 5.1; 1.0 | 11.1; 2.0 | 16.9; 3.0 | 59; 10.2 |
| Ready after, s | 1.0 | 4.5 | 7.5 | 8.9 | 32.8 |

**800,000 buses,** the largest size that held, at 6.2 times the limit:

| Phase | Nodes | Half | 90% and last | Time until then | The last node's excess, ms |
|---|---|---|---|---|---|
| Ingest | 6 gateways | 202 | 279 | Messages 48%, computing 27%, run queue 23%, waiting 2% | Run queue 39, messages 12 |
| Upward pass | 6 workers | 359 | 711, a repeated pass | Computing 45%, waiting for a factor request 27%, messages 17%, run queue 8% | That wait 28, computing 28 |
| Reduction | 6 area nodes | 426 | 453 | Waiting for reports, factors and frame notices 62%, run queue 18%, messages 17% | Waiting for factors 9, run queue 6 |
| Root solve | 2 coordinators | 440 | 442 | Waiting for the areas 85%, run queue 8%, messages 6%, computing 1% | 1 |
| Corrections | 6 area nodes | 613 | 626 | Run queue 32%, waiting 29%, messages 22%, computing 10% | Waiting for shards before a hedge 8, messages 7 |
| Downward pass and storing | 6 workers | 696 | 714 | Waiting for corrections 46%, computing 36%, messages 11%, run queue 4%, waiting for the stores' disks 3% | Waiting for corrections 10 |
| Certificates | 6 area nodes | 686 | 692 | Messages 46%, waiting for shards 23%, run queue 14% | 2 |
| Commit | 2 coordinators | 709 | 709 | Waiting for the areas 63%, run queue 21%, messages 10%, etcd 5% | 1 |
| Reader | 5 replayers | 748 | 752 | | |

In each 100 ms of the period, the nodes used this percentage of the 32 cores: 64, 85, 83, 44, 43, 51, 24, 9, 12, 28, 33, 20, 11, 2, 2, 9, 27, 16, 7, 8.

| Role | CPU ms per snapshot | Of that, the main thread | Messages | Sent, MB |
|---|---|---|---|---|
| Workers | 10,746 | 1,154 | 3,169 | 87.8 |
| Gateways, without HTTP bytes | 4,616 | 1,521 | 4,382 | 24.6 |
| Area nodes | 1,666 | 1,217 | 2,287 | 27.5 |
| Stores | 1,146 | 614 | 1,539 | 10.0 |
| Coordinators | 239 | 220 | 584 | 3.3 |

**40,000 buses,** at 4.4 times the limit:

| Phase | Nodes | Half | 90% and last | Time until then |
|---|---|---|---|---|
| Ingest | 2 gateways | 24 | 28 | Messages 45%, computing 25%, run queue 17%, waiting 12% |
| Upward pass | 3 workers | 47 | 49 | Computing 47%, messages 29%, waiting for slices 12%, run queue 9% |
| Root solve | 2 coordinators | 65 | 72 | Waiting for factors and frame notices 35%, run queue 23%, messages 22%, computing 21% |
| Downward pass and storing | 3 workers | 86 | 89 | Waiting for corrections 29%, messages 23%, waiting for the stores' disks 20%, computing 19%, run queue 9% |
| Commit | 2 coordinators | 97 | 100 | Waiting for shards 38%, messages 24%, run queue 16%, etcd 13%, waiting for the stores' disks 8% |
| Reader | 1 replayer | 106 | 106 | |

No node exceeded the others by more than 2 ms in any activity.

### What it says

- **The machine is busy, and has no long tail.** Ingest and the upward pass saturate it for 300 ms. So each node needs less to do. Disks take 3% of one phase.
- **A gateway's main thread bounds the ingest:** 28 ms for one area, 164 ms for 10 on three gateways. At 400,000 buses it was the only thread that ran for 65% of that phase.
- **Area nodes send faster than the network grows:** 0.7, 1.4 and 1.8 MB per area at 10, 20 and 30 areas. Their main threads take 46, 61 and 85 ms per area.
- **The replayer breaks first.** Once a snapshot has withheld buses, its cost rises from 128 to 440 ms per area, and it delivers the next frames late or not at all. So the last two columns do not measure the cluster.
  But 4 million buses would need 96 s of CPU time per snapshot, and the machine has 64.

## 2. Many machines, before the redesign

One machine has two thirds of the CPU time that 4 million buses need, so it cannot answer these questions: do the area nodes keep the coordinators from saturating, which phase grows with
100 areas, and what do slow machines, switching and failures add to the tail? 450 one-core machines have enough CPU time for that, at about 300 ms per worker.

Commit `cdf27a85`, which already plans each area on its own hosts. 500 machines were the most available: 449 one-core servers, 50 one-core replayers and one for `init`.
They are VMs 2 ms apart, whose speeds differ by up to a factor of 2, and whose network is a tunnel that uses their cores. `init --stores 100 --gateways 100` left 242 workers, with roles in host order.
`init` took 89 s and 10 GB on 8 cores, and the gateways were ready 26 s after the start. A coordinator needed 17 s and 950 MB for its model.

**No snapshot was a hit, and the machines were idle for 93% of the time.** Of 30 snapshots, 9 were skipped, and the others had 43% to 93% of their zones stale. A second replay without failing streams did no better: 8 of 26 skipped.
So I gave up the runs with bursts and failures. The limit is 142 ms times 100 over 449 cores, plus 100 ms for [the tree's arithmetic](../docs/sizing.md) and 20 ms: **150 ms**.

The table is of snapshots 12 to 25 of the second replay, in which about a quarter of the feeders were admitted. The median wait of the published ones was 930 ms.

| Phase | Nodes | Half | 90% | Last | Time of the first 90% | The last node's excess, ms |
|---|---|---|---|---|---|---|
| Ingest | 100 gateways | 115 | 168 | 256 | Run queue 60%, messages 24%, computing 12%, waiting 4% | Run queue 95, messages 26; its machine was 1.2 times as slow |
| Upward pass | 204 workers | 167 | 306 | 765 | Waiting for slices 39%, for a factor request 19%, for a blob 9%; computing 17%, run queue 7% | Waiting for a timer 287, for a factor request 139 |
| Reduction | 100 area nodes | 368 | 416 | 538 | Waiting for factors, requests, notices and reports 79%, run queue 13% | Waiting for reports 166, messages 94: it hosts a top region |
| Root solve | 2 coordinators | 533 | 554 | 554 | Waiting for the regions 65%, messages 18%, run queue 13%, computing 2% | Run queue 26, messages 21 |
| Corrections | 100 area nodes | 571 | 650 | 723 | Waiting 87%, messages 6% | Run queue 37, waiting for reports 28 |
| Downward pass and storing | 189 workers | 593 | 624 | 728 | Waiting for corrections 88%, computing 4%, waiting for the stores' disks 4% | Run queue 39 |
| Certificates | 100 area nodes | 632 | 679 | 746 | Waiting for shards 49%, for stores 9%; run queue 15%, messages 14% | Messages 14, waiting for its children 12 |
| Commit | 2 coordinators | 967 | 990 | 990 | Waiting for the regions 39%, messages 30%, run queue 17%, etcd 15% | Messages 22 |
| Reader, without the skipped ones | 50 replayers | 865 | 886 | 937 | | |

They mostly waited, so the coordination had to change. The traces of one published and one skipped snapshot show for what:

1. **One blob that every worker needs.** The kept causes of all alarms are one blob of 3 kB, and with 100 areas some gateway replaces it in most periods, on three random stores. All 242 workers then opened a TLS connection to each of them, at 3 to 5 ms of the
   store's CPU time, and repeated their reads 1,170 times. Each store answered 20 reads per 100 ms, and the last passes started at 1,400 ms. At 20 areas nothing of this is visible.
2. **Shedding without overload.** Two such skips halved the admitted feeders, because waiting counted as work. Stale zones enlarge the reports and make the commit wait for a better attempt, so it never recovered.
3. **The factors of the top regions** have 0.8 to 1 MB. Both twins sent them to both parents, and again on each repeated request: 80 MB in the published snapshot, 230 MB in the skipped one, of which 19 MB queued at the root.
4. **A read of a feeder that switching had dissolved** made its gateway search the layouts of all 100 areas. That was 2.9 GB at the first reads, and up to 23 MB per snapshot at a gateway whose cache they exceeded. The longest wait, 2.7 s, was one of those.
5. The stores used 65 ms per area and the workers 540, but the default layout gave them 40% and 36% of 449 hosts.

The next question for 500 machines is whether 4 million buses hold once these five are fixed, and then what bursts and failures cost. No smaller cluster has shown the first or the third.

## 3. Many machines, after the first fixes

Commit `89c47695` on the same layout: **again no hit.** The four first snapshots were skipped, five were published with 51% to 75% of their zones stale, and then [etcd collapsed](bugs/etcd-handshake-storm.md).
The hot blob and the gateways' searches were gone: the gateways' CPU time in the first five snapshots fell from 34 to 14 s per snapshot, and 90% of the first passes ended within 300 ms. The traces of the fourth snapshot, at full load, show what came next:

| Time, ms | What |
|---|---|
| 173; 242; 421 | Half, 90% and the last of the gateways have sent their slices |
| 300 to 500 | Nothing: about two streams per area are down and not yet silent |
| 500 to 1,400 | The areas ask for factors without those streams, and repeat that request every 100 to 300 ms. Each repetition is answered in full: 240 MB, where one round is 40 |
| 560 to 1,230 | Five levels of reductions. The top two take 60 to 130 ms of CPU time each, and a host runs two or three at once, because an offer that has been replaced is still reduced. Its main thread spends 30% to 45% of the core on reports |
| 1,230 to 1,440 | The corrections reach the first workers, too late |

The serial path through the tree is thus about 900 ms on these cores, against 100 ms of arithmetic on a fast one. That leaves a question that one-core machines cannot answer: does the same code hold 4 million buses on a
few dozen machines of 8 cores, where a region's reductions and messages do not share a core?

## 4. 48 machines of 8 cores

Commit `2ad3db33` with the fix for etcd, and the default layout: a gateway, an area node, a worker and a store on each machine. The same 50 replayers, 3 ms away. Ready after 32 s.

| Replay | Hits | What happened |
|---|---|---|
| Field conditions, from the start | 0 of 30 | The first two snapshots were skipped, and shedding then kept 33% to 68% of the zones stale, with 11% of the cores in use |
| Without failing streams | **12 of 20,** the last nine in a row | 4 skipped and 4 late. p50 was 1,430 ms; the last one took 1,205 |
| The same with ten switch changes a second, a burst of 500, and a machine failing every 10 s | 0 of 45 | Shedding again, after four skips in the first six. See the [review](limits-review.md) |

The second replay shows the path at full load, from the sixth snapshot on. The limit is 157 ms.

| Phase | Nodes | Half | 90% | Last | Time of the first 90% | The last node's excess, ms |
|---|---|---|---|---|---|---|
| Ingest | 48 gateways | 168 | 316 | 529 | Messages 45%, computing 23%, waiting for the replayers 18%, run queue 14% | Run queue 214, messages 71; its machine was 1.3 times as slow |
| Upward pass, with the backups' late ones | 48 workers | 489 | 1,144 | 1,181 | Waiting 45%, computing 33%, messages 16% | Waiting for a timer 193, computing 155 |
| Reduction | 48 area nodes | 549 | 696 | 793 | Waiting for notices, factors and reports 65%, messages 16%, run queue 9% | Messages 88, waiting for reports 83: it hosts a top region |
| Root solve | 2 coordinators | 754 | 824 | 824 | Waiting for the regions 85%, messages 10%, computing 3% | |
| Corrections, with hedges | 48 area nodes | 1,087 | 1,158 | 1,180 | Waiting 64%, messages 19%, run queue 5% | Messages 51, run queue 33 |
| Downward pass and storing | 48 workers | 1,116 | 1,182 | 1,237 | Waiting for corrections 57%, for the stores 22%; computing 12%, messages 6% | Run queue 18, computing 10 |
| Certificates | 48 area nodes | 1,162 | 1,216 | 1,241 | Waiting 58%, messages 27% | Messages 16 |
| Commit | 2 coordinators | 1,274 | 1,283 | 1,283 | Waiting for the regions 60%, messages 21%, etcd 15% | |
| Reader | 50 replayers | 1,263 | 1,316 | 1,352 | | |

The long tail of the ingest, 210 ms, delays everything, because the root needs every area. A gateway there has four or five areas on one main thread. So the next run has two gateways and area nodes per machine.
Its question is whether that, with the fixes for the repeated requests and for shedding, holds field conditions.

## 5. 50 machines of 8 cores: 4 million buses hold, until the first calibration

Commit `6f0311d3`, with `init --gateways 100`, so that a gateway and an area node have two areas each. The areas no longer repeat their requests, and only saturated workers or gateways cause shedding.
The layout and the code changed together, so I have no figure for each. `init` took 107 s, and the gateways were ready after 29 s.

**Under field conditions 38 of 40 snapshots were hits,** all but the first two. p50 was 1,004 ms, and the longest hit 1,263 ms. The limit is 156 ms, so this is **6.4 times the limit**. The RMS error was 7.3e-4 pu.

| Phase | Nodes | Half | 90% | Last | Time of the first 90% | The last node's excess, ms |
|---|---|---|---|---|---|---|
| Ingest | 100 gateways | 115 | 146 | 288 | Waiting for the replayers 37%, messages 32%, computing 18%, run queue 11% | Run queue 94, computing 36; its machine was 1.3 times as slow |
| Upward pass, with the backups' late ones | 50 workers | 220 | 836 | 914 | Waiting 43%, computing 33%, messages 20% | Waiting for a timer 288, computing 110 |
| Reduction | 100 area nodes | 278 | 456 | 632 | Waiting for notices, factors and reports 63%, messages 19%, run queue 11% | Waiting for reports 114, messages 74: it hosts a top region, in 25 of 35 snapshots |
| Root solve | 2 coordinators | 656 | 675 | 675 | Waiting for the regions 80%, messages 10%, run queue 6% | 10 |
| Corrections, with hedges | 100 area nodes | 808 | 882 | 929 | Waiting 82%, messages 11% | Waiting for reports 112, messages 61 |
| Downward pass and storing | 50 workers | 862 | 913 | 942 | Waiting for corrections 66%, for the stores 18%; computing 8%, messages 6% | Its machine was 1.1 times as slow |
| Certificates | 100 area nodes | 869 | 932 | 950 | Waiting for shards 47%, for stores 10%; messages 26% | Messages 33: the top region's host again |
| Commit | 2 coordinators | 972 | 974 | 974 | Waiting for the regions 69%, messages 20%, etcd 5% | |
| Reader | 50 replayers | 962 | 976 | 990 | | |

The machines' clocks differ by about 10 ms. In each 100 ms of the period, the nodes used this percentage of the 400 cores: 37, 61, 14, 6, 5, 5, 5, 37, 20, 12, 10, 1, 1, 1, 1, 11, 10, 5, 3, 4.

| Role | CPU ms per snapshot | Of that, the main thread | Messages | Sent, MB |
|---|---|---|---|---|
| Workers | 44,402 | 7,364 | 30,163 | 433 |
| Gateways, without HTTP bytes | 27,964 | 10,419 | 40,571 | 126 |
| Area nodes | 21,333 | 17,397 | 24,529 | 145 |
| Stores | 6,444 | 3,867 | 11,885 | 54 |
| Coordinators | 461 | 399 | 834 | 2.7 |

**Then 150 snapshots with ten switch changes a second, a burst of 500, and 27 faults.** Every 10 s from the sixteenth snapshot on, all processes of one machine were killed or paused for 5 s, each coordinator's and etcd member's among them.
114 were hits, and all of those were among the first 118:

| Snapshots | Result |
|---|---|
| 0 to 14, with switching only | All hits, 906 to 1,125 ms |
| 15 to 117, with 21 faults | 99 of 103 hits. Three were late, by up to 129 ms, one of them after the kill of a coordinator's machine. The burst's snapshot was skipped |
| 118 to 149 | **All skipped** |

Six minutes after the first snapshot, the first calibration was applied. Every worker then read 195 MB of proposals, 9.6 GB in all, because `ProposalSelector` takes all entries as candidates for a plan that its neighbors' entries do not cover (K99).
For 10 s no pass ended in time. 40 s later the workers still read 200 to 350 MB a second, and the coordinators rewrote the placement several times per snapshot, probably because busy workers missed their heartbeats. It did not recover within the run.

### Why the plans were not covered

**The first index had no entry for an estimated 30% of the groups.** After the index, each of the 50 workers sent 65 kB of read requests at once, two of them twice. That is about 975 references. The network has about 1,400 groups,
extrapolated from 7 at 20,000 buses. The bytes agree: 195 MB are 69% of 71 bytes for each of 4 million buses. One plan without an entry makes a worker read everything.

A group lacks an entry in the first index in two cases. The retained traces do not show the share of each.

1. **No proposal won.** `CalibrationComputation::run_step` stores an entry without a new proposal only if the job already has a calibration.
2. **No worker finished its job.** The round then publishes the entries that it has.

Switching alone did not reproduce it. With `gridse up --demo --scale 0.5 --area-size 5000 --period-ms 600 --switch-every 1` and no faults, the first index had all 7 groups and all 102 feeders, in one run.

**The selector alone cannot be fixed.** Only the proposals list elements. So an uncalibrated feeder looks the same in the index as a calibrated one that an activation has renamed, and the second must find its entries.

| Option without a new stored field | Why it was rejected |
|---|---|
| End the search at the nearby entries | Gives the [wrong estimates](bugs/calibration-selected-by-feeder.md) again, after a transfer over a link or a new feeder ID |
| Store an entry for every finished job, also before the first calibration | Removes only case 1. It also writes permanent blobs outside the storage limit for each switched group of a network that never gets a calibration |
| Publish the first index only if every job has finished | One job that always fails prevents all calibration. An activation that adds one element still starts the search |
| The coordinator adds an entry without elements for each unfinished job | It cannot show that no calibrated element has moved into the group since |
| A Bloom filter of elements in each entry | At 10 bits for each of several elements per bus, the index grows from 270 kB to over 10 MB, and a plan's thousands of elements match nearly every filter |

**The design,** which was then [built with two changes](bugs/calibration-of-all-areas.md). Switching moves no element to another area, so the search can end at the plan's area: about 2.8 MB instead of 284 MB for a complete calibration.

- `CalibrationIndex.Entry` gets the IDs of the areas that hold its elements, and the index gets the model version for which they are valid. The selector's fallback takes only the entries of the plan's area, and those without area IDs.
  The selection stays the newest entry of each element, so workers, readers and audits agree, whichever entries they load.
- An activation can change the areas. Before it takes effect, the coordinator stores an index with each entry's new areas, from one map of old to new areas. A rollback does the same.
- Entries of 0.2.0 and 0.3.0 have no area IDs, and apply as they do now. The coordinator reads each of them once to assign the IDs.
- `EstimatorCache` should run `select_proposals` as a task. It now runs on the main thread for every new plan, and copies the plan's unlisted IDs once per proposal. That may explain the missed heartbeats, but is not measured.

## 6. One machine, after the changes

Commit `229bdbcb`, as in section 1, with 10 to 20 snapshots. The host was much busier: the vCPUs waited 10 to 137 s per run for its CPUs, against 0.1 to 18 s then. The runs did not alternate, so small differences mean nothing.

| Buses | 40,000 | 600,000 | 800,000 | 1,200,000 | 1,600,000 | 1,200,000, meters every 15 minutes |
|---|---|---|---|---|---|---|
| Hits | 12 of 12 | 7 of 10 | 19 of 20 | **14 of 15** | 0 of 12 | 0 of 12 |
| Wait: p50; p99, ms | 103; 1,005 | 1,047; a skip | 738; a skip | 988; a skip | 1,269; a skip | 1,168; a skip |
| Limit | 24 | 87 | 109 | 153 | 198 | 153 |
| CPU ms per snapshot, without replayers | 1,457 | 16,139 | 16,597 | 26,666 | 35,123, shedding | 23,922, shedding |
| Replayers' CPU ms | 127 | 1,682 | 1,888 | 3,078 | 5,682 | 3,826 |
| Pss of the nodes, GB | 1.1 | 9.1 | 10.9 | 15.3 | 22.9 | 22.5 |
| Host wait, s | 10 | 137 | 40 | 32 | 46 | 50 |

**1,200,000 buses hold,** except for the first snapshot, at 6.5 times the limit:

| Phase | Nodes | Half | 90% and last | Time until then | The last node's excess, ms |
|---|---|---|---|---|---|
| Ingest | 9 gateways | 247 | 428 | Messages 35%, run queue 33%, computing 22%, waiting 8% | Run queue 65, waiting for a slice request 34 |
| Upward pass, with the backups' late ones | 9 workers | 781 | 870 | Computing 60%, messages 18%, run queue 10%, waiting 10% | Computing 42, run queue 17 |
| Reduction | 9 area nodes | 575 | 592 | Waiting for notices and factors 40%, run queue 32%, messages 16% | Run queue 16, computing 7 |
| Root solve | 2 coordinators | 598 | 604 | Waiting for the areas 79%, run queue 13% | 4 |
| Corrections, with hedges | 9 area nodes | 884 | 888 | Waiting 45%, run queue 26%, messages 16% | Waiting for reports 9, messages 8 |
| Downward pass and storing | 9 workers | 851 | 877 | Computing 43%, waiting for corrections 31%, messages 15%, run queue 7%, waiting for the stores' disks 3% | None |
| Certificates | 9 area nodes | 889 | 894 | Waiting 46%, messages 30%, run queue 17% | 2 |
| Commit | 2 coordinators | 909 | 915 | Waiting for the areas 61%, run queue 15%, etcd 13%, messages 7% | 10 |
| Reader | 8 replayers | 963 | 973 | | |

The nodes used 60% to 87% of the cores in each of the first 800 ms, so here each needs less to do. Per 40,000 buses the workers took 446 ms, the gateways 282, the replayers 103, the area nodes 78 and the stores 54.
At 800,000 buses the workers fell from 540 to 431 ms, the replayers from 128 to 94, and the gateways rose from 234 to 245.

- At 600,000 buses, where the [hit rule](hit-rule.md) once failed every snapshot, seven were hits. Two were skipped and the next one was a miss, in the run with the longest host wait.
- **Held meters are not cheaper.** With `--conditions field,held` the first five snapshots were skipped, and no later one was a hit. The area nodes sent twice the bytes and took 5.9 GB instead of 1.7. The cause is not diagnosed.

## 7. 50 machines of 8 cores, with the calibration

**The question:** does the cluster now hold 150 snapshots through its first calibration, with ten switch changes a second, a burst of 500, and a machine fault every 10 s?
One machine of 32 cores holds 1.2 million buses, and its 30 areas showed neither K99 nor the [other skips](skips-at-scale.md). 48 machines with half as many gateways did not hold 4 million, so the layout is that of section 5.

**The answer is no: 181 of 280 snapshots were hits.** The calibration no longer stops publication, and the burst no longer costs a snapshot.

Commit `d4b677e2`, with 50 one-core replayers, TLS and traces. `init` took 102 s and 10 GB, and the cluster was healthy 23 s after its start. The machines were held for 17 minutes, or 133 core-hours.
From snapshot 27 to 254, all processes of one machine were killed or paused for 5 s, 47 times. 16 of those faults hit an etcd member, and two a coordinator.

    gridse replay --preset cuvara --scale 100 --conditions field --switch-every 1 --switch-events 20 --burst-at 62 --burst-events 500 \
        --frames-per-request 16 --snapshots 280 --part INDEX/50 ...

| Snapshots | Hits | Skipped | With stale zones | Late | In time, but 1 to 3 buses withheld | Median wait, ms |
|---|---|---|---|---|---|---|
| 0 and 1 | 0 | 2 | | | | |
| 2 to 26, without faults | 25 | | | | | 967 |
| 27 to 46 | 18 | 1 | 1 | | | 1,039 |
| 47 to 110, with the burst | 20 | 24 | 18 | 2 | | 1,336 |
| 111 to 148 | 38 | | | | | 1,134 |
| 149 to 279, calibrated | 80 | 1 | 1 | | 49 | 1,156 |
| A second replay of 36, calibrated, with a burst and no faults | 16 | | | | 20 | 1,040 |

No two readers disagreed, and no frame was lost. The RMS error was 6.6e-4 pu, and the coverage 97.3%. The promise checker did not run: it sends its own workload, and its record would take 800 MB per snapshot.

- **The calibration.** Snapshots 149 and 255 were the first with a new one, and took 1,081 and 1,247 ms. The RMS error fell from 7.2e-4 to 6.1e-4 and then 5.0e-4 pu.
  The median worker read 16 MB for the first, against 195 MB in section 5. The most was 59 MB.
- **Withheld buses** appeared only with the calibration. The four that I examined had a systematic sigma of 0.09 to 0.10 pu, and a voltmeter that the calibration listed as faulty.
  `4387424b` [fixes that](bugs/systematic-sigma-withholds-bus.md). In an offline calibration of 120,000 buses, those with a systematic sigma above 0.05 pu fell from 35 to 0. The run was not repeated.
- **The burst** of the first replay met the pause of one coordinator's machine, and cost three snapshots. That of the second took 1,266 ms, and its ingest ended as early as usual: 121 and 170 ms for half and 90% of the gateways.
- **Snapshots 47 to 110** are not fully explained. The machines waited for their hosts' CPUs for 25% as long as they ran, against 16% in section 5, and very unevenly.
  One coordinator's machine had lost 910 s by snapshot 139, or two of its eight cores, and only 96 s in the rest of the run. I recorded that as a time series only from then on, so the link is likely, not shown.
  Each two skips started shedding, which explains the 18 estimates with stale zones. At a median of 1,000 ms, a commit cutoff of 1,400 leaves no margin for a machine at half its speed on each path.
- **The first two snapshots were skipped again,** despite the [warm-up](skips-at-scale.md#the-first-two-snapshots-were-skipped). The median worker took 1,673 and 1,621 ms of CPU time for them, and 900 for the third.
  In the first, the last area node reduced at 1,302 ms, so the root had no attempt to time. The second thus still had the late cutoffs, and its root solved at 1,041 ms.
  I had rejected a duration that is assumed until one is measured. That was probably wrong, and would be the next thing to try.

Snapshots 5 to 26, at 6.2 times the limit of 156 ms:

| Phase | Nodes | Half | 90% | Last | Time of the first 90% | The last node's excess, ms |
|---|---|---|---|---|---|---|
| Ingest | 100 gateways | 120 | 158 | 246 | Waiting for the replayers 34%, messages 33%, computing 19%, run queue 13% | Run queue 58, computing 38 |
| Upward pass, with the backups' late ones | 50 workers | 242 | 860 | 918 | Waiting 45%, computing 31%, messages 19% | Waiting for a timer 231, computing 68 |
| Reduction | 100 area nodes | 301 | 446 | 642 | Waiting for notices, factors and reports 63%, messages 18%, run queue 12% | Waiting for reports 105, computing 70: the same node in 13 of 22 snapshots |
| Root solve | 2 coordinators | 659 | 690 | 690 | Waiting for the regions 85%, messages 6%, computing 4% | 12 |
| Corrections, with hedges | 100 area nodes | 808 | 863 | 918 | Waiting 84%, messages 9% | Waiting for reports 170, messages 28 |
| Downward pass and storing | 50 workers | 857 | 897 | 941 | Waiting for corrections 70%, for the stores 13%; computing 8%, messages 7% | None |
| Certificates | 100 area nodes | 889 | 917 | 936 | Waiting for shards 50%, for stores 10%; messages 21% | Waiting for its children 23 |
| Commit | 2 coordinators | 948 | 953 | 953 | Waiting for the regions 77%, etcd 11%, messages 11% | 4 |
| Reader | 50 replayers | 937 | 955 | 962 | | |

In each 100 ms of the period, the nodes used this percentage of the 400 cores: 36, 60, 19, 6, 5, 5, 7, 31, 19, 11, 9, 1, 1, 2, 7, 14, 13, 7, 4, 3. The work from 1,400 ms on includes the planning.

| Role | CPU ms per snapshot | The same in the second replay | Sent, MB | Pss at the end, MB: median; most |
|---|---|---|---|---|
| Workers | 43,987 | 50,590 | 430 | 515; 602 |
| Gateways, without HTTP bytes | 31,394 | 36,150 | 126 | 208; 600 |
| Area nodes | 20,011 | 20,904 | 159 | 71; 160 |
| Stores | 8,033 | 10,531 | 164 | 55; 59 |
| Coordinators | 461 | 538 | 2.6 | 365; 384 |

The nodes of one machine had at most 1.8 GB, without etcd. The stores held 84 GB after 280 snapshots.

Without a margin at 4 million buses, I ran no larger network, and none with meters that send every 15 minutes.

For comparison, 0.3.0 without a calibration had 29 hits of 30 at 400,000 buses on 90 one-core machines, with a median of 440 ms, and at 2 million buses on 8 machines of 8 cores, with 1,240 ms.

## The load per node

`simulate --load 10 50 250` at `b63d257c`, for the busiest node. The target was a growth of at most half, and only the messages per snapshot meet it, except at etcd.

| At 9, 48 and 249 areas | Coordinator | Area node | Gateway | Worker | Store |
|---|---|---|---|---|---|
| Messages per snapshot | 698, 703, 698 | 613, 682, 694 | 108, 110, 109 | 106, 111, 106 | 229, 244, 198 |
| kB per snapshot | 55, 184, 1,503 | 92, 172, 1,126 | 12, 19, 51 | 33, 49, 51 | 26, 32, 60 |
| kB per switch | 19, 41, 223 | 18, 39, 230 | 5, 9, 42 | 2, 3, 7 | 13, 6, 38 |
| kB at the start | 682, 3,443, 18,367 | 44, 136, 650 | 36, 68, 301 | 12, 14, 21 | 308, 2,121, 67,824 |
| Memory, kB | 336, 1,359, 7,012 | 183, 643, 3,164 | 787, 1,537, 5,749 | 349, 493, 1,314 | 190, 319, 813 |

etcd has 65, 140 and 192 messages per snapshot. Three quarters of the coordinator's bytes are [the islands' angle references](skips-at-scale.md#issues-that-stay-open).

## What stands in the way

| Obstacle | Measurement | What would remove it |
|---|---|---|
| The tree is serial, and idle cores cannot help | The areas have reduced at 301 ms, the root solves at 659, and half of the areas have their corrections at 808. That is 510 ms of the 962, with about 6% of the cores busy for most of it | Fewer levels, since the top ones have two children; reductions on several threads; covariances in single precision |
| A slow machine delays a large request | Its twin is asked only after 150 ms per level, as long as it repeats its acceptance | A hedge after the usual time of that range |
| Two skips start shedding, whatever their cause | 18 estimates with stale zones, on machines that were mostly idle | Evidence of overload from most workers, instead of any one |
| The first two snapshots | Skipped in five of five starts | An assumed duration of the tree until one is measured; the rest of the first passes' cost |
| The area nodes' main threads | 159 ms per area at 100 areas, against 46 at 10 | A profile; I have none at this size |
| One-core machines | No hit at `89c47695`, and not repeated | The same as for the tree |
| One machine | 4 million buses need 104 s of CPU time per snapshot, and 32 cores have 48 s until the deadline | A quarter of the CPU time, as [planned](whole-cluster-cost.md) |

Nothing above 4 million buses has run. `init` would need 25 GB and four minutes for 10 million, and the tree another level.

## Smaller changes

| Change | Its own effect |
|---|---|
| The generator keeps its channels in the order of the frames, and the replayer looks up the buses in a loop of their own | 207 to 166 ms per 40,000 buses on a loaded machine, with the same bytes generated. 73 ms of both are the power flow's new factorization after a switch, which 4 million buses need only in the switched regions |
| The replayer assesses an estimate on another thread, and runs its matching once per snapshot instead of once per area | In the runs above, shedding made no replayer too late to send a snapshot |
| `init` plans the areas in parallel | 23.4 to 22.0 s for a million buses, one run on a loaded machine. Parsing, validation and the graph take 11 s of 20 on one thread |
| **Failed:** transparent huge pages for `init` | 16.6 to 21.7 s, one run each |
| **Failed:** `gridse up` compiles the model itself, as `init` does | At 200,000 buses a coordinator's peak fell from 520 to 180 MB, but the start took 13 to 20 s instead of 11. I suspect the thousand synced files. Not kept |
