# The final figures of 0.2.0

[docs/performance.md](../docs/performance.md) has the commands and the medians. This page has the comparison with 0.1.0 (`86ca8bd`), the
worse runs and the missed goals. The code is `2ce6024`, measured once on one idle VM with 32 vCPUs and no AVX-512. Seed 7301 was not used in development.
Later fixes of the estimator, among them `81ff698`, `d4ec38a` and `b82b504`, are not in these figures.

Three sections of that page are older. Overload, storms and the first two rows of late streams are of `c2f9cc8`. The rows with faults, and the
overloaded coordinators without groups, are of `1c805d3`. The replayer's 5.4 MB are from [compression.md](compression.md).

## One thread

The goal was that no input takes over twice the time of 0.1.0 on that network's clean input. **It is missed on seven of ten inputs.** Three results,
one of them a pass, are within 1% of the limit, which is less than the noise. Warm `solve_ms`, with the two builds alternating:

| Input | 0.1.0, runs 1, 2, 3 | 0.2.0, runs 1, 2, 3 | Slowest snapshot | Median over 0.1.0's clean one |
|---|---|---|---|---|
| Preset, clean | 47.5, 57.1, 47.8 | 91.8, 95.3, 96.0 | 124 | 1.99 |
| Preset, field | 359.8, 351.1, 351.4 | 109.9, 102.4, 122.5 | 133 | **2.30** |
| Preset, harsh | | 109.1, 143.4, 108.4 | 170 | **2.28** |
| Dense, clean | 69.7, 76.4, 68.5 | 119.9, 125.9, 123.1 | 135 | 1.77 |
| Dense, field | | 134.4, 140.4, 143.9 | 163 | **2.01** |
| Dense, 10% gross errors | | 203.5, 235.5, 217.3 | 254 | **3.12** |
| Urban, clean | 87.1, 84.2, 87.0 | 143.8, 144.0, 148.3 | 203 | 1.66 |
| Urban, field | | 192.5, 165.9, 174.6 | 238 | **2.01** |
| Sparse, clean | 34.0, 36.5, 34.9 | 77.2, 81.2, 79.8 | 91 | **2.29** |
| Sparse, field | | 86.9, 87.0, 87.9 | 104 | **2.49** |
| Scale 0.1, field | | 12.2, 9.8, 10.7 | 13 | |
| Scale 10, field | | 1,175, 1,190, 1,187 | 1,304 | |

Clean input was to be twice as fast as in 0.1.0, and is half as fast. Field input is 3.2 times as fast. Ten times the buses take 10.3 and 10.8 times as
long, which meets the limit of 12. No roofline was derived here; the field pass takes 12 times the [9 ms of 0.1.0's](laterals.md#roofline).

| File to file, s | 0.1.0, 1 thread | 0.2.0 | 0.1.0, 32 threads | 0.2.0 |
|---|---|---|---|---|
| Preset | 0.44, 0.39, 0.34 | 0.81, 0.82, 0.69 | 0.22, 0.20, 0.22 | 0.31, 0.32, 0.34 |
| Preset, field | 0.86, 0.86, 0.67 | 0.90, 0.86, 0.77 | 0.39, 0.36, 0.33 | 0.32, 0.39, 0.29 |
| `simbench-hv1` | 0.28, 0.28, 0.26 | 0.65, 0.64, 0.58 | 0.16, 0.16, 0.16 | 0.31, 0.30, 0.31 |

## Beside power-grid-model

The goals were 15 times its speed on the preset, 8 times on other networks, and 3 times with voltage sensors only at the sources. **All three are missed**:
the ratios are 6.1, then 3.8 to 6.6 except for `simbench-hv1` with 12.2, and 0.57 to 1.3. With all sensors they are of clean input, since PGM returns NaN on field input.

Running eight comparisons at once saved time and cost precision. On the preset gridse took 101, 103 and 150 ms, against 92 to 96 alone, and PGM took 611, 792 and
745 ms. PGM took 494 ms in an earlier run with seed 31, so **the rise of the ratio from 4.7 to 6.1 is no gain of gridse**.

With source voltages only, the clean network of 2,000 buses has an RMS error of 2.3e-3 pu against 5.3e-4 of PGM's Newton-Raphson method. On the five large clean
networks gridse is within 10% of that method. The cause was not investigated.

## From snapshot to reader

The goal was a p99 of 50 ms over 1,000 field snapshots with switching. **It is missed**, with 305 ms, and with 102 ms even without the 44 snapshots that a newly dead stream delayed.
There was time for one such run, in which the vCPUs waited 17 s for the host. They waited at most 1.1 s in the others.

| Runs 1, 2, 3 | p50, ms | p99, ms | First snapshot, ms |
|---|---|---|---|
| Clean | 63.5, 58.0, 63.2 | 85.4, 102.4, 77.3 | 165, 158, 161 |
| JSON | 96.0, 100.4, 95.9 | 127.5, 122.5, 114.8 | 200, 203, 199 |

0.1.0 had [49 to 53 ms](latency.md#the-estimator-of-020-against-010) on clean input, on another VM. Three gaps were examined and left:

- The first snapshot's wait for the skip of its empty predecessor occurs only at short periods. An earlier skip would discard frames that are late but still allowed.
- The gateways' profile is flat. The kernel has 24% and the allocator 8%; the largest function, `encode_readings`, has 4%.
- Consensus takes about half a core at any period, 129 ms per snapshot against 89 at `af90c84`. Half of etcd's time is in the kernel, mostly
  in thread switches. Its heartbeats of 10 ms serve the election timeout of 100 ms.

With 1,000 readers the replayer's p50 and p99 are 94 and 148 ms. Three runs of 0.1.0 on another VM had 50 to 53 and 63 to 71 ms, or 39 to 45 and 45 to 56 ms without readers.

## The demo and its alarms

`gridse up --demo --snapshots 300` had 300 hits under field conditions, on a machine with a load average of 30 to 50. The waits were 113 ms (p50), 222 ms (p99) and at most
984 ms. The RMS error was 5.3e-4 pu, the coverage 95.8%, and 0.9% of the buses were suspect. A run of slightly older code also had 300 hits.
There was no false alarm at the default significance. In an earlier run, seed 12 had one at 2 sigmas.

## Not measured again

These sections were moved from docs/performance.md, and most are of release 0.1.0. Zone planning was measured again, both times on a loaded machine.
The lattice now takes 1.7 to 2.7 s instead of 0.14 s, and scale 100 takes 20 to 25 s instead of 13 to 16 s.

### History

    python3 benchmarks/reads/history.py DATA_DIRECTORY

One bus's history over 1,800 estimates, each with a switch, takes 169 ms (141 to 188) on a restarted cluster. Five further
buses take a median of 178 ms (136 to 201), and at most 207 ms. That is release 0.1.0 at a load average of 13 to 18,
with the data in tmpfs.

During a history of 25,000 snapshots (2.4 MB, 1.3 to 1.6 s) the gap that `benchmarks/reads/stalls.py` reports is 4.5 to 6.5 ms, in six runs on two otherwise idle 8-core AMD EPYC VMs
at commit `19266b1`. Its options are `--scale 0.005 --period-ms 25 --snapshots 25000 --switch-every 500`.

### The coordinator's planner

    cmake --build build/release --target coordinator_benchmark
    build/release/coordinator_benchmark NETWORK.json UPDATES.json

A coordinator's CPU time in release 0.1.0 on the same machine, one run each. `UPDATES.json` is an array of topology updates, here the
generator's first 100 operations. A switch includes validating, encoding and hashing; with several areas it rebuilds
whole substations.

| Buses | `gridse init` | Loading | First plans | Peak memory | Switch, median | Switch, maximum |
|---|---|---|---|---|---|---|
| 40,000 | 0.8 s | 0.07 s | 0.05 s | 36 MiB | 1.2 ms | 3.1 ms |
| 400,000 | 7.0 s | 0.7 s | 0.6 s | 220 MiB | 4.7 ms | 13 ms |
| 4,000,000 | 83 s | 6.5 s | 6.7 s | 2,074 MiB | 7.6 ms | 16 ms |

### Storage recovery

One AMD EPYC VM with 32 cores and one ext4 disk, shared with builds and other clusters (load average 15 to 130).
`build/release/storage_test` and `tests/system/cluster/test_disk_faults.py` run these faults on less data.
All rows but the second and third are of release 0.1.0.

| Case | Result |
|---|---|
| Each store's disk destroyed in turn, Cuvara preset, 600 to 720 MB | Synchronized after 24, 26 and 30 s; 41 of 41 snapshots were hits |
| A store's restart under load until the status is healthy, with 1 hour, 6 hours, and 90 sparse days of history (`benchmarks/reads/store_restart.py`, tmpfs, three restarts each) | 2.6 to 4.8 s, 3.1 to 5.0 s, 4.5 to 5.6 s |
| The first start of all stores on 6 hours of data without `summaries` | Synchronized after 9 and 21 s |
| A consensus disk destroyed, 12 times in turn, Cuvara preset | 37 of 37 snapshots were hits |
| etcd after 40,000 and after 200,000 transactions | Database 19 and 25 MB, memory 100 and 107 MB |
| Memory of the blob disk from 10,000 to 50,000 snapshots of 40 small blobs | 30 MB throughout |

### Memory over time

`TMPDIR=/dev/shm python3 benchmarks/soak.py` publishes 50,000 snapshots of 400 buses with a switch in each. Resident MB in one
run of release 0.1.0, on a busy 32-core machine:

| After snapshot | Gateway | Worker | Coordinator | Store | Consensus | etcd | etcd's database file |
|---|---|---|---|---|---|---|---|
| 2,500 | 69 | 46 | 33 | 34 | 23 | 87 | 3.4 |
| 10,000 | 76 | 47 | 35 | 33 | 23 | 91 | 3.6 |
| 30,000 | 79 | 48 | 36 | 35 | 25 | 100 | 3.7 |
| 47,500 | 78 | 50 | 35 | 34 | 25 | 96 | 3.7 |
| 50,000 | 78 | 54 | 35 | 34 | 25 | 92 | 3.7 |

### Generator and replayer

One thread generates and encodes. These are processor times of one process of release 0.1.0, on a shared AMD EPYC machine under other load.

| Scale | `--part` | Substations | Start | Snapshot with binary frames | Memory |
|---|---|---|---|---|---|
| 100 | 500/1400 | 1 | 0.3 s | 18 ms | 84 MB |
| 100 | 50/100 | 14 | 0.6 s | 93 ms | 188 MB |
| 100 | 12/25 | 56 | 2.4 s | 379 ms | 548 MB |
| 100 | 5/10 | 140 | 4.2 s | 883 ms | 1.2 GB |
| 1,000 | 617/1000 | 14 | 0.5 s | 60 ms | 191 MB |

`gridse generate --preset cuvara --scale 100 --snapshots 0 --threads 4` takes 23 s (51 s of processor time) and 407 MB,
and writes 1.26 GB.

When a replayer is late, the delay counts as wait;
a snapshot that it cannot start before the deadline counts as not received.
