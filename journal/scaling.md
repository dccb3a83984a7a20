# Scaling to 4 million buses

The target was 100 times the preset at a period of 2 s, on 1,000 one-core machines and on 64 cores in all. The first is met
on 899 machines, with the coordinators on the fastest two. **The second is missed:** 64 cores hold 2.8 million buses.
These results are of release 0.1.0 on clean input, and `docs/sizing.md` at 86ca8bd has their tables. This page has the bottleneck of each step.

## 1. The border solve

The coordinator received one factor per feeder. Timed alone, with the estimator of that time:

| Scale | Factors | Border buses | Received | Solve |
|---|---|---|---|---|
| 1 | 204 | 466 | 0.35 MB | 18 ms |
| 10 | 2,040 | 5,006 | 3.9 MB | 181 to 324 ms |
| 100 | 20,400 | 51,232 | 40 MB | 8.8 to 9.4 s |
| 10, one factor per substation | 140 | 367 | 0.9 MB | 48 ms |
| 100, one factor per substation | 1,400 | 3,696 | 10 MB | 1.3 to 2.4 s |

Most borders lie inside a substation. So one worker runs a substation's feeders as a group and eliminates those borders.
That is one level of a reduction tree without another network hop, cutoff or failure case. A network of one area keeps
its feeders separate, since 14 groups balance badly.

Groups of 4 and 14 substations were slower at scale 10: 821 and 1,991 ms. The wrong guess was that consecutive IDs are
neighbors. They are not, so these groups eliminated little and made dense factors. Areas therefore come from bisecting the
graph of substations. Groups of neighboring substations have not been measured.

The extra level changes the estimate slightly:

| Input | Grouped | Ungrouped |
|---|---|---|
| Clean, sparse or meshed | At most 2.7e-6 pu apart | |
| 10% of the streams missing, RMS error | 1.30e-4 pu | 1.26e-4 pu |
| 2% gross errors, RMS error | 3.6e-4 pu | 3.0e-4 pu |
| 100 wrong switch states: unflagged; mean suspect zones | 1; 24.0 | 1; 18.6 |

One comparison at scale 10 showed a published sigma that differed by 14%. Both differences were
[bugs, since fixed](groups-and-accuracy.md).

## 2. The simulator

Every gateway held the whole model, and the layout and the manifest were single blobs. Areas divide all three.
`AreasTest.TrafficPerNodeDoesNotGrowWithTheNetwork` counts one snapshot's traffic for 60,000 buses on 62 nodes and for
240,000 on 242:

| Role | Most messages | Most peers | Mean MB |
|---|---|---|---|
| gateway | 211 → 187 | 24 → 25 | 1.52 → 1.34 |
| worker | 105 → 117 | 14 → 20 | 0.72 → 0.69 |
| store | 121 → 131 | 26 → 27 | 2.44 → 1.71 |
| coordinator | 788 → 2,006 | all | 3.9 → 6.2 |

Its first run found that a store's peers grew from 28 to 103. Every gateway read each root manifest from the same three
stores, so that blob now travels in the commit notice. The busiest store moved 11.2 and 7.7 MB, over four times the
mean, because it sent the plans of the switch. The test compares those peaks.

## 3. 1,000 nodes on one machine

This cluster never became ready. It exhausted the machine's 32,768 process IDs. Before that it showed that 200 stores made
40,000 TLS handshakes, because repair polled every store. A store now polls its neighbors and those that share a blob with it.

## 4. 400,000 buses on 100 one-core machines

All 15 snapshots were hits. The bottleneck was fixed overhead: a message costs a coordinator about 0.2 ms, so 3,400
heartbeat messages took 770 ms of each period, and the gateways' polls took 400 to 600 ms of etcd's. Both intervals now
grow with the cluster, and workers batch their reports. In the simulator a coordinator's messages fell from 4,343 to
2,006. The price is a failure timeout of 8 s at 1,000 nodes, during which a failed worker's groups have only one twin.

## 5. 64 cores

CPU time is linear, at 0.8 s per 40,000 buses. 800,000 buses hold the deadline, and 1.2 million miss 3 of 20. At 800,000,
workers take 6.1 s, gateways 5.4 s, stores 4.0 s and the rest of the machines, mostly the network, 8 s. So a faster
estimator alone cannot reach 4 million: every reading is decoded and estimated twice, and stored three times.

## 6. 4 million buses on 305 nodes

By then the border solve took about 240 ms when timed alone, and factors were sent without their zeros. The stages'
medians in ms:

| Buses, machines | frames | factors | solve | shards | manifest | commit | delivery |
|---|---|---|---|---|---|---|---|
| 400,000 on 8 | 247 | 51 | 24 | 49 | 6 | 11 | 43 |
| 800,000 on 8 | 362 | 100 | 56 | 142 | 10 | 10 | 80 |
| 4,000,000 on 105 | 421 | 138 | 510 | 262 | 102 | 28 | 54 |

The bottleneck is the coordinator. It receives 1.7 MB of frame notices, 12.6 MB of factors and 4.6 MB of shard reports,
sends 12.3 MB of corrections, and uses 1.6 s of CPU time. More workers cannot shorten that. In the snapshot that was
examined, the one-core coordinator had sent no correction when the four-core one committed at 1.5 s. It was never run alone.

Also observed:

- The first replay lost two snapshots and shed groups in the next seven. Its replayers were overloaded, with frames up to
  1.2 s late, so this does not isolate the cold start. But the first snapshot was also the slowest at 800,000 buses, and
  was skipped at 1.2 million.
- The slower coordinator went on storing the initial model after the other had committed it, and loaded version 1 only
  after 176 s.
- The placement was rewritten after more than half of the snapshots.

## 7. 902 nodes on 41 machines

A minute of 1,000 machines costs as much as a whole small test. So the exact configuration for 899 hosts ran first on 36
machines of 8 cores, with the coordinators and etcd on one core each. They see the same peers and messages as in the real cluster.

| Run | Ready after | Result | Bottleneck |
|---|---|---|---|
| 1 | 41 s | No hit | My script: 8 replayers instead of 100 sent frames up to 1.8 s late. And etcd |
| 2 | 33 s | 13 of 16, median 1,317 ms | The solve, 456 ms. And the placement |
| 3 | 31 s | 16 of 18, median 1,066 ms | The solve, 410 ms, and 12 MB of factors from both twins |

- **The start** had taken 176 s on one core. `init` now [distributes the model](compiled-model.md#decision-3-no-upload).
- **etcd** stopped answering for over 4 s in run 1. The nodes had started together, so all 200 gateways sent their heartbeats
  within 400 ms. My reading of the traces is that they all learned of a version before its notice and asked etcd, and that their
  hedges after 30 ms and timeouts after 1 s then kept it busy with TLS handshakes. Periodic requests now have a random phase, and
  both delays grow with the number of gateways. It did not recur; the two changes were not tested separately.
- **The placement** was computed on the main thread one second after a snapshot's time, on the assumption that the snapshot is
  done by then. It blocked the shard reports for 250 ms and cost a snapshot. It now waits for the decision, and a tighter
  bound made it four times faster.
- The rest is in [the coordinator at 4 million buses](coordinator-at-scale.md).

## 8. 899 one-core machines

The limit of 1,000 machines included 100 replayers and one for `init`. Medians of the stages in ms:

| Coordinators' cores | frames | factors | solve | shards | manifest | commit | Wait at the last reader |
|---|---|---|---|---|---|---|---|
| Arbitrary (run 3 above) | 261 | 18 | 410 | 177 | 20 | 18 | 1,066 |
| The fastest two of 899 | 114 | 6 | 146 | 82 | 11 | 14 | 480 |

I had expected about 900 ms and a missed p99. Three things differ between the rows, and I cannot separate them: backups no
longer send factors, the other nodes have their own machines, and the coordinators are faster. A benchmark took 645 and 768 ms on
them, and about 1,500 ms on a typical machine. Since the solve is serial, **the p99 of 663 ms probably depends on that choice.**

Five replays ran on that cluster, in this order:

| Replay | Hits | Notes |
|---|---|---|
| From the start | 10 of 10 | The first took 999 ms, the others at most 533 |
| With faults | 52 of 52, at most 615 ms | Stopped, because the test bed needed 40 s to apply one partition. Later replays drop a machine's outgoing packets instead |
| With faults | 98 of 104 | Stopped. The misses were its first six snapshots |
| To restore the switches | 1 of 5 | The misses were its first four |
| With 30 faults | 150 of 150, p99 663 ms | The promise checker passed. It did not evaluate the stopped replays |

A replay begins by restoring the switches that the previous one left changed. After 52 and 104 snapshots, that was about 50 and
100 topology requests for one snapshot. The coordinators append one version per request, and each restarts the snapshot in flight.
The skips then started load shedding. That is outside the target's one switch per snapshot, which is why I repeated the run,
but it is a real weakness. Restoring nine switches cost nothing.

## 9. Few machines

| Buses | Machines × cores | CPU time per 40,000 buses | Sent per machine | frames | factors | solve | shards | Hits |
|---|---|---|---|---|---|---|---|---|
| 1,600,000 | 8 × 8 | 0.94 s | 155 MB | 190 | 96 | 119 | 345 | 13 of 14 |
| 2,800,000 | 8 × 8 | 0.80 s | 211 MB | 262 | 145 | 300 | 435 | 13 of 14 |
| 4,000,000 | 12 × 8 | 0.77 s | 189 MB | 334 | 44 | 428 | 407 | 5 of 16 |
| 4,000,000 | 14 × 8 | 0.76 s | 189 MB | 291 | 62 | 302 | 446 | 15 of 20 |
| 4,000,000 | 24 × 4 | | | 277 | 149 | 292 | 348 | 5 of 16 |

The rows are from four builds, all before that of section 8. 4 million buses need 76 s of CPU time per snapshot, over a quarter
of it outside the nodes, mostly in the network tunnel. 64 cores have 90 s until the commit cutoff, and are mostly idle during
the solve, so I did not run that case. The shard stage seemed to follow the bytes per machine, so I guessed that more and smaller
machines would help. They did not. The fewest cores that hold every snapshot were not found; it is more than 112.

## The next bottlenecks

1. The serial border solve: 146 ms on the fastest core, 300 to 430 ms on others, and seconds on degraded input.
2. One topology version per request. Pending requests should be planned and stored together, with one restart of the snapshot.
3. On few machines, the bytes: 18 to 26 MB are sent per 40,000 buses, mostly as slices to two twins, and inputs and shards to three stores.
4. The first snapshot. A worker takes 250 ms for it instead of 90. I suspect page faults, which are slow on these machines.
5. For 40 million buses, memory: a coordinator would need about 18 GB and `init` 100 GB. Nothing above 4 million has run.
