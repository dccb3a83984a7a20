# The cost of the whole cluster

The goal was a quarter of the CPU time per snapshot of release 0.3.0 (`4c5426b6`). At `5cdfc6f9` it is 82% to 85%, and **every goal below is missed**.
At 40,000 buses the median wait rose from 69 to 99 ms. At 400,000 buses one of 72 snapshots was skipped, and none with 0.3.0.

## Method

A VM with 32 AMD EPYC vCPUs that ran nothing else, on a shared host. Both commits were built with `scripts/build.sh` and ran alternately, three times each, without a warm-up run.
Each run measured both sizes, on new data directories, at the default period of 2 s. The replayers generate the same preset, and check every estimate.

    gridse generate --preset cuvara --scale SCALE --conditions field --snapshots 0 --output network

    # SCALE 1: 25 snapshots, one replayer
    gridse up --network network/input.json --data-dir cluster

    # SCALE 10: 24 snapshots, two replayers, TLS
    gridse init --network network/input.json --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --output cluster --retention 1d --tls
    gridse start cluster/machines/HOST        # for each host

    gridse replay --cluster cluster/cluster.json --preset cuvara --scale SCALE --conditions field --switch-every 1 --frames-per-request 16 \
      --snapshots COUNT --start-time-ms TIME --part INDEX/PART_COUNT --record partINDEX.jsonl
    gridse replay-report part*.jsonl --summary summary.json

`TIME` was 4 to 6 s ahead at scale 1, and 8 to 10 s at scale 10. At scale 10, `gateway-1` received `SIGKILL` 50 ms into snapshot 16, counted from 0.
The costs are means over snapshots 5 to 23 at scale 1, and 5 to 15 at scale 10. The waits, hits and errors cover all snapshots.

| Figure | Source |
|---|---|
| CPU time | The CPU clock of each node and etcd member. Totals exclude the replayers, `gridse up` and `gridse start` |
| Traffic | `bytes_sent` of `ss -tinp`, the replayers included |
| Stored per copy | The growth of the allocated blocks in the three stores' directories, divided by three |
| Memory | `Pss` of `/proc/PID/smaps_rollup` after the last measured snapshot, without the replayers |
| Host wait | How long the vCPUs waited for the host's CPUs, summed over one run of both sizes (122 to 126 s) |

## Beside the goals

Medians, with the range in parentheses. The goals are for the newer commit.

| | 0.3.0 | 5cdfc6f9 | Goal | Roofline | Over the roofline |
|---|---|---|---|---|---|
| **400,000 buses with TLS, per 40,000** | | | | | |
| CPU ms per snapshot | 1,034 (942 to 1,139) | 851 (810 to 957) | 260 | 142 | 6.0 times |
| Traffic per snapshot, MB | 14.7 (14.0 to 14.9) | 12.2 (12.2 to 12.6) | 9 | 6 | 2.0 times |
| Stored per copy and snapshot, MB | 0.81 in all runs | 0.81 in all runs | 0.5 | About 0.25 | 3.3 times |
| Memory, MB | 839 (830 to 850) | 652 (652 to 666) | 200 | Not computed | |
| **40,000 buses** | | | | | |
| CPU ms per snapshot, etcd included | 1,617 (1,541 to 1,746) | 1,381 (1,314 to 1,420) | 1,000 | 142 | 9.7 times |
| Longest wait of snapshots 3 to 24, ms | 75 (73 to 89) | 120 (111 to 140) | 40, as p99 of 1,000 | 24, on 14 cores | 5.0 times |

The roofline of 142 ms is a sum of bounds: ingest 5, upward pass 75, borders 8, downward pass with coding and storing 50, commit 1, response 3.
It assumes the estimator of 0.3.0, and has no alarms or calibration. With the hypotheses, one thread takes [193 ms in place of 119](hypothesis-table-speed.md).

At 400,000 buses the ranges of the CPU time overlap, and the newer commit's second run cost more than the run of 0.3.0 before it. CPU time rose with the host wait in both commits.

## Every run

Each cell has runs 1, 2 and 3. The host wait was 11, 3 and 76 s for 0.3.0, and 2, 50 and 27 s for `5cdfc6f9`. Costs are per snapshot, for the whole network.

| | 40,000: 0.3.0 | 40,000: 5cdfc6f9 | 400,000: 0.3.0 | 400,000: 5cdfc6f9 |
|---|---|---|---|---|
| **CPU ms** | 1,617; 1,541; 1,746 | 1,381; 1,314; 1,420 | 10,335; 9,423; 11,392 | 8,099; 9,567; 8,510 |
| Workers | 339; 327; 360 | 574; 546; 575 | 5,322; 4,705; 6,082 | 4,690; 5,668; 4,873 |
| Gateways | 296; 275; 321 | 225; 211; 222 | 3,311; 3,121; 3,482 | 1,956; 2,155; 2,070 |
| etcd | 723; 687; 782 | 292; 278; 322 | 1,039; 967; 1,109 | 422; 535; 461 |
| Its supervisors | 39; 40; 43 | 39; 37; 42 | 55; 55; 61 | 48; 57; 54 |
| Coordinators | 110; 106; 122 | 132; 127; 136 | 203; 190; 219 | 116; 144; 127 |
| Area nodes | | | | 514; 601; 552 |
| Stores | 110; 105; 118 | 118; 115; 123 | 405; 385; 440 | 353; 407; 370 |
| Of the total, in the kernel | 538; 506; 588 | 328; 322; 370 | 2,000; 1,822; 2,796 | 1,123; 1,599; 1,294 |
| Replayers, not in the total | 106; 96; 117 | 156; 143; 158 | 1,522; 1,494; 1,739 | 1,086; 1,296; 1,216 |
| Page faults, thousands | 15.9; 14.4; 14.9 | 16.5; 15.6; 15.5 | 185; 182; 180 | 91; 92; 84 |
| **Traffic, MB** | 16.6; 16.6; 16.6 | 17.1; 17.1; 17.1 | 146.8; 140.2; 149.3 | 121.7; 126.4; 122.2 |
| Workers to stores | 2.6; 2.6; 2.6 | 2.6; 2.6; 2.6 | 37.7; 34.0; 39.1 | 23.5; 26.2; 23.4 |
| **Stored per copy, MB** | 1.17; 1.17; 1.17 | 1.19; 1.21; 1.19 | 8.12; 8.13; 8.10 | 8.13; 8.14; 8.12 |
| **Memory, MB** | 1,076; 1,027; 1,052 | 992; 1,007; 1,133 | 8,498; 8,300; 8,392 | 6,517; 6,661; 6,515 |
| Workers | 345; 342; 349 | 391; 399; 401 | 5,326; 5,008; 5,265 | 3,622; 3,830; 3,670 |
| Gateways | 446; 406; 422 | 347; 345; 353 | 2,449; 2,573; 2,431 | 2,064; 2,034; 2,014 |
| **Hits** | 25; 25; 25 | 25; 25; 25 | 24; 24; 24 | 24; **23**; 24 |
| **Wait p50, ms** | 69; 67; 76 | 100; 91; 99 | 362; 343; 441 | 369; 413; 407 |
| Longest wait of a published snapshot | 1,005; 1,006; 1,010 | 1,039; 1,029; 1,041 | 1,301; 1,271; 1,412 | 1,292; 1,300; 1,336 |
| Longest wait from the kill on | | | 554; 428; 620 | 375; 532; 482 |
| Median stage `frames`, ms | 8; 9; 10 | 12; 12; 14 | 93; 87; 118 | 104; 127; 124 |
| `factors` | 17; 16; 18 | 29; 30; 29 | 48; 44; 60 | 83; 89; 91 |
| `solve` | 12; 12; 15 | 17; 19; 17 | 27; 26; 28 | 29; 32; 32 |
| `shards` | 16; 15; 18 | 22; 20; 24 | 129; 106; 174 | 104; 115; 116 |
| RMS error, pu, in all runs | 7.13e-4 | 7.22e-4 | 7.66e-4 | 7.58e-4 |
| Ready after, s | 1.8; 1.5; 2.1 | 2.1; 1.9; 2.3 | 9.6; 9.4; 9.8 | 10.7; 9.9; 11.4 |

Snapshots 0 to 2 took 1.0 s or more in every run, and at 400,000 buses so did 9 to 11, except in the run with the skip. That matches the wait for a failed stream that is not yet [silent](silent-streams.md).

## The skipped snapshot

Its reason was "the results of 10 of 10 areas were not durable before the cutoff". It came before the kill: the gateways sent the replayers 10/11 of the usual bytes in snapshots 5 to 15.
Two other snapshots of that run took 806 and 771 ms. The host wait was 50 s, but 0.3.0 skipped nothing with 76 s. The logs were not kept, and **the cause is unknown**.

## A gateway's restart

On 14 vCPUs, this kill had delayed an estimate of 0.3.0 to between 1.6 and 2.0 s in three of three runs. On 32 vCPUs neither commit was late, and the status reported no problem after 1.5 to 1.6 s, at the first query.
So these runs do not show whether that bug is fixed. A repeat needs `taskset` with 14 CPUs.

## The next largest cost

These runs have no profile, so they separate roles, and not changes.

- **The workers** take 487 ms per 40,000 buses in the large cluster, 57% of the total, and 574 ms in the small one, where they took 339. That is 2.5 and 3.0 times the offline estimator. The other roles take about 360 ms per 40,000 buses, so a faster kernel alone cannot reach the goal.
- The gateways follow with 207 ms per 40,000 buses. At 40,000 buses, etcd comes before them with 292 ms; its fall from 723 exceeds the whole gain there.
- The coordinators and area nodes together take 679 ms at 400,000 buses, where the coordinators alone took 203.
