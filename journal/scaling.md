# Scaling to 4 million buses

The target was 100 times the preset on 1,000 one-core machines at a period of 2 s, or on 64 cores in all. **Neither is
met.** That network runs at a period of 4 s on 308 cores, and no cluster of 1,000 nodes has become ready.
[Sizing](../docs/sizing.md) has the results. This page has the bottleneck of each step.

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

Also observed, and not fixed:

- The first replay lost two snapshots and shed groups in the next seven. Its replayers were overloaded, with frames up to
  1.2 s late, so this does not isolate the cold start. But the first snapshot was also the slowest at 800,000 buses, and
  was skipped at 1.2 million.
- The slower coordinator went on storing the initial model after the other had committed it, and loaded version 1 only
  after 176 s.
- The placement was rewritten after more than half of the snapshots.

## The next bottlenecks

1. The coordinator. Reducing each area's 14 factors on a pair of workers would leave it 100 factors. Frame notices, shard
   reports and area manifests would have to move to that level too.
2. The 420 ms until the last frame. It includes the replayers' own time, and one area has only two gateways.
3. The fixed 30 ms after which the second twin gets its correction. In all 10 snapshots without faults, both twins' had
   been sent before the first shard arrived. That doubles the corrections, and can double the shard writes.
