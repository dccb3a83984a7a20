# The figures of 0.4.0

[The manual](../docs/performance.md) has the commands and medians. Each series ran on a fresh VM with 32 AMD EPYC vCPUs (AVX2) on a shared host, after a cold build. Cells list runs 1, 2 and 3.
The costs were read as in [the earlier comparison](whole-cluster-cost.md#method), without its kill.

| Series | Commit | Cases; `+` joins those that ran at once on separate vCPUs | The vCPUs' wait for the host, s |
|---|---|---|---|
| A, alternating with 0.3.0 | `0357b894` | 400,000 buses; 40,000; host faults + one thread + PGM; file to file | 1, 1, 6; 0.3.0: 2, 5, 1 |
| B, alternating with `210d4aa` | `d41fe5fc` | Clean input; per phase + IEC 104 + DNP3 + MQTT; 1.2 million; held meters | **133**, 6, **358**; `210d4aa`: 0, 15, 0 |
| C | `93bf543c` | Study + three storms; readers + jitter + reader overload + small study | 1, 1, 0 |
| D | `4ae8aa7d` | Three overloads + large reads + late meters + planning | 2, 1, 0 |

Three fixes of the estimator and the calibration followed series A, and two followed B. One of those changes how tolerances are learned with held readings, so the row of held meters is not of the final code.

## Beside the goals

| | 0.3.0 | 0.4.0 | Goal | Roofline | Over the roofline |
|---|---|---|---|---|---|
| CPU ms per 40,000 of 400,000 buses | 998 | 696 | 260 | 142 | 4.9 times |
| Traffic, MB | 14.1 | 11.7 | 9 | 6 | 2.0 times |
| Stored per copy, MB | 0.81 | 0.81 | 0.5 | 0.25 | 3.2 times |
| Memory, MB | 836 | 547 | 200 | | |
| CPU ms at 40,000 buses | 1,660 | 1,103 | 1,000 | 142 | 7.8 times |
| Longest wait with healthy streams, ms | 82 | 92, of 81 snapshots | 40, as p99 of 1,000 | 24 | 3.8 times |
| Longest wait with host faults, ms | 246 | 181, of 108 | 300, as p99 of 1,000 | | |
| One thread under field conditions, ms | 123 | 211 | 49 | 20 | 10.6 times |

Only the wait with faults meets its goal, on a ninth of the snapshots. At 40,000 buses etcd accounts for 511 of the 557 ms saved; the workers got slower.
An earlier run had [487 MB](worker-cost.md#where-it-stands). I did not find where the other 60 MB are, beyond that the workers hold 280 instead of 229.

## Every run

| | 0.4.0 | The older version |
|---|---|---|
| Clean input: p50; longest, ms | 72, 80, 78; 87, 114, 86 | 159, 224, 156; 258, 311, 254 |
| Its RMS error, pu | 1.5e-4 | 9.4e-5 |
| 40,000 buses: p50, ms | 78, 83, 78 | 64, 68, 68 |
| CPU ms | 1,103, 1,124, 1,058 | 1,439, 1,660, 1,676 |
| Memory, MB | 934, 948, 927 | 1,052, 1,034, 1,052 |
| 400,000 buses: p50, ms | 337, 330, 352 | 312, 371, 323 |
| CPU ms | 6,955, 6,841, 7,150 | 8,766, 10,459, 9,976 |
| Workers | 3,853, 3,751, 3,879 | 4,396, 5,310, 5,028 |
| Gateways | 1,866, 1,881, 1,998 | 2,913, 3,373, 3,261 |
| Memory, MB | 5,484, 5,474, 5,464 | 8,283, 8,490, 8,357 |
| Host faults: p50; longest, ms | 100, 105, 95; 181, 138, 126 | 96, 84, 82; 246, 115, 119 |
| One thread: clean | 148, 159, 149 | 128, 114, 117 |
| Field | 179, 230, 211 | 123, 122, 129 |
| Urban | 382, 387, 360 | 202, 202, 203 |
| Sparse | 192, 186, 178 | 114, 145, 110 |
| Scale 10 | 2,200, 2,086, 1,958 | 1,685, 1,401, 1,398 |
| Per phase with host faults: hits of 100; p50, ms | 100, 100, 99; 395, 367, 410 | |
| IEC 104: p50; longest, ms | 151, 148, 154; 388, 244, 810 | |
| DNP3 | 98, 94, 104; 144, 123, 529 | |
| C37.118 and MQTT: hits of 100; p50, ms | 99, 99, 99; 244, 236, 251 | |
| 1.2 million buses: hits of 14; p50, ms | 14, 14, 14; 980, 1,040, 1,024 | |
| With held meters: hits of 10; CPU s with the replayers | 5, 7, 4; 40, 33, 38 | |
| Jitter: hits of 32 | 32, 32, 32 | |
| Study: p50, ms | 258, 210, 181; at `aafd80c7` 222, 202, 256 | |
| Reader overload: oldest `latest`, ms | 1,770, 969, 1,256; at `aafd80c7` 901, 1,393, 1,064 | |

## The misses

- **Per phase:** "the estimate was not committed before the cutoff", in the run that waited 358 s for the host. The logs were not kept, so the host is only the likely cause.
- **C37.118 and MQTT:** snapshot 49 of each run had a lost frame. The generator's output shows a stream of about 470 readings that returns in exactly that snapshot. I did not read the estimate's `missing_streams`.
- **Held meters:** [the fix](bugs/held-voltages-inflate-factors.md) raised 0 of 12 to 16 of 30. The first factors are still eight times the usual size, and the later skips say that the border solve did not finish.
- **Overloaded workers** delivered 4% to 7% of the values, where 0.2.0 had 11% to 13% on other VMs, and the ideal is 20%. Not diagnosed. Overloaded coordinators deliver nothing on a network without groups, as before.
- One run at `f425757c`, before primaries connected to their backups in advance, had 9 of 12 hits at 1.2 million buses, and 0 of 9 at 1.6 million.

## Figures that were not measured again

These are the sections of the manual as they stood before. Unless they name a version or a commit, they are of 0.3.0.

### From snapshot to reader

    python3 benchmarks/latency.py --period-ms 250 --deadline-ms 1500 --snapshots N OPTIONS

A local cluster of 14 nodes estimates the Cuvara preset of 40,000 buses, with calibration on. The
wait runs from the snapshot's time until a separate process holds all values. In one clean run, 69 of 100 snapshots were hits, and every role needed about 1.6 times its usual CPU time; the cause is unknown.
In the other runs every snapshot was a hit.

| Figure | Clean | JSON | Field |
|---|---|---|---|
| `OPTIONS` | none | `--frames json --estimates json` | `--conditions field --switch-every 5` |
| `N` | 100 | 100 | 300 |
| Wait: p50, ms | 68 (64 to 132) | 100 (92 to 118) | 69 (63 to 70) |
| Wait: p99, ms | 91 (80 to unbounded) | 134 (121 to 262) | 87 (87 to 92) |
| First snapshot, ms | 160 (158 to 163) | 203 (192 to 262) | 296 (291 to 299) |
| Snapshots delayed by a newly dead stream | 0 | 0 | 4, up to 299 ms |
| Mean of the [stage](../docs/monitoring.md) `frames`, ms | 21 | 23 | 20 |
| `factors` | 9 | 8 | 11 |
| `solve` | 10 | 10 | 12 |
| `shards` | 15 | 14 | 15 |
| `manifest` and `commit` | 8 | 8 | 7 |
| `delivery` | 2 | 12 | 2 |
| CPU ms per snapshot | 838 (800 to 1,361) | 876 (844 to 935) | 894 (835 to 910) |
| Of that, workers and gateways | 293, 267 | 279, 340 | 328, 273 |
| Consensus, stores and coordinators | 141, 88, 49 | 130, 83, 46 | 144, 94, 56 |
| Loopback traffic per snapshot, MB | 14.6 | 21.4 | 15.5 |
| `Pss` of the nodes and etcd at the end, MB | 1,280 (1,245 to 1,434) | 1,350 (1,340 to 1,388) | 1,763 (1,751 to 1,765) |
| RMS error, pu | 1.1e-4 | 1.1e-4 | 5.5e-4 |

- With 0.2.0, `--pin-threads --frames-per-request 16` lowered the median under field conditions from 72 to 52 ms, in one run each.
- Under field conditions streams fail, and some are dead from the start. Until such a stream counts as silent,
  snapshots wait for the `inputs` cutoff. At the default period of 2 s they take 1.0 s.
- At a short period the first snapshot also waits until its empty predecessor is skipped. At 2 s it took 103 ms with 0.2.0, in one clean run of five snapshots whose median was 90 ms.
- The traffic includes the replayer's, which sends every frame to both gateways and reads the estimate from both. That is about 5.4 MB in the binary formats.
  Storage has the size on disk.
- `gridse up` is ready after 1.6 to 2.7 s.

### Telemetry

    benchmarks/main_job.sh --telemetry 15500 --conditions field --snapshots 30 --activate-every 15

This feeds 119,657 points through C37.118 and MQTT, and activates the point map two or three times. Three runs each on an idle 32-core AMD EPYC:

| `complete_messages` | Hits | Wait: p50; maximum, ms |
|---|---|---|
| `true`, as generated | 90 of 90 | 172 to 181; 1,039, in the first three snapshots |
| Default | 90 of 90 | 1,034 to 1,037; 1,123 |

In `collector_benchmark`, 120,000 MQTT values take 35 ms of CPU time in 200 messages, and 260 ms with `--meters-per-message 1 --metadata --holds`.

### Late streams and failing machines

    gridse replay --cluster site/cluster.json --preset cuvara --seed 7 --conditions field --switch-every 5 OPTIONS

One run each with 0.2.0 or earlier, on separate VMs with TLS, whose speeds differ by up to a factor of 2. Three servers have 4 cores each, and one of them is
in a site 20 ms away.

| Cluster | Streams | Options | Hits | Wait: p50, maximum, ms |
|---|---|---|---|---|
| Three servers | Meters 500 to 900 ms late | `--stream-delay-ms '*-meters=500' --stream-jitter-ms '*-meters=400' --stream-delay-ms '*-pmu=30'` | 194 of 194 | 1,022; 1,175 |
| Three servers | All jitter from 100 to 900 ms | `--stream-delay-ms '*=100' --stream-jitter-ms '*=800'` | 195 of 195 | 1,007; 1,123 |
| Three servers, 40 faults | One dead | `--dead-streams Almora-F01-meters` | 250 of 250 | 250; 1,093 |
| Twelve one-core machines, 40 faults | One dead | The same | 250 of 250 | 342; 1,254 |

A fault kills, pauses or cuts off one machine for 4 to 6 s. The 25 kills and pauses start 0 to 280 ms after a snapshot's time, and the medians
leave those snapshots out. Under field conditions further streams fail, and 22 snapshots waited for one that was not yet
silent, which takes 1.0 to 1.3 s. The other 228 took under 600 ms on three servers, and at most 634 ms on twelve machines.

An etcd election has no upper bound. In a separate run on three servers, the leader's machine was paused just before 61 commits. One of those snapshots took
859 ms, and the others under 600 ms.

With `benchmarks/main_job.sh --telemetry 7600` on an 8-core VM, and the replayer's clock set back so that it sent all C37.118 and MQTT values 800 ms late,
193 of 193 snapshots were hits, within 948 ms.

    python3 benchmarks/latency.py --period-ms 500 --snapshots 80 [--dead-streams Almora-F01-meters]

A silent stream adds no measurable wait. In four alternating pairs of runs on an 8-core VM, the medians were 93 to 124 ms without it and 95 to
122 ms with it.

### Overload

    python3 benchmarks/overload.py --roles ROLE --duty-cycle DUTY_CYCLE

The nodes of one role share a fraction of one core. The benchmark measures the scale of the preset that they can serve, and then offers five times
that for 30 snapshots. The figures are of 0.2.0 or earlier, on VMs with 8 cores.

| `ROLE`, `DUTY_CYCLE` | `worker`, 0.1 | `store`, 0.04 | `coordinator`, 0.025 |
|---|---|---|---|
| Runs | 3 | 2 | 3 |
| Capacity, as a scale | 0.26 | 0.62 | 0.32 |
| Published, at least in part | 23 to 24 | 24 to 25 | 29 to 30 |
| Received after the deadline | 0 | 0 | 0 to 1 |
| Bus values received on time, of all snapshots | 11% to 13% | 31% to 33% | 93% to 100% |
| Longest wait, ms | 1,393 | 1,418 | 1,504 |
| Hits from the second snapshot after the overload | 12 of 12 | 8 of 8 | 12 of 12 |

The other snapshots were reported as skipped.
The offered networks have groups, so the coordinators' load is not five times their capacity. With a duty cycle of 0.02 and
no groups, 0% to 4% of the values were on time.

    python3 benchmarks/reader_overload.py --snapshots 12 --duty-cycle 0.3

Twenty readers saturate two gateways that share 30% of one core. In three runs on a busy machine every snapshot was a hit. `latest` arrived a median of 0.7 to 1.1 s after its
snapshot's time, and at most 1.3, 1.9 and 4.2 s.

### Zone planning

    cmake --build build/release --target planning_benchmark
    build/release/planning_benchmark [--scale K | --network FILE | --lattice SIDE]

One thread with 0.2.0 or earlier, on a machine that also ran other work; ranges over three runs.

| Network | Buses | Substations | Feeders | Zones | Largest zone | Full planning |
|---|---|---|---|---|---|---|
| Cuvara preset | 40,000 | 14 | 190 | 697 | 122 | 59 to 69 ms |
| Scale 10 | 400,000 | 140 | 1,900 | 6,964 | 150 | 1.1 to 1.6 s |
| Scale 100 | 4,000,000 | 1,400 | 19,000 | 69,634 | 145 | 20 to 25 s |
| SimBench, 110 kV to 0.4 kV | 32,452 | 15 | 133 | 478 | 128 | 45 to 71 ms |
| Lattice, 200 by 200 | 40,000 | 1 | 18 | 562 | 147 | 1.7 to 2.7 s |

An encoded plan of the preset takes 230 bytes per bus.
