# The baseline

The tag `baseline` is commit `210d4aac2c83ada532bb47caabef535857820adc`. It runs the main job end to end with twins,
fsync, standard deviations and bad-data detection. Later speed work is compared with it. The commands are in
[docs/performance.md](../docs/performance.md); `benchmarks/peer.py` was added in `04cf23a` and timed the baseline's executable.

## Method

The development machine had a load average of 75 to 110 on 32 cores, where the median wait is four times longer. So the
figures come from a new, otherwise idle VM: 32 vCPUs of an AMD EPYC (family 25), 125 GiB, ext4. There, `scripts/build.sh`
installed 15 packages and built the executable in 89 s. The cluster runs alternated with the offline runs, without a warm-up.

## Main job

`benchmarks/main_job.sh --snapshots 40`: 40,000 buses, binary frames, a switch in every fifth snapshot.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Hits | 40 of 40 | 40 of 40 | 40 of 40 |
| Median wait, ms | 152.1 | 155.8 | 157.8 |
| First snapshot, which is also p99 and the maximum, ms | 247.0 | 244.1 | 304.5 |
| The other 39, ms | 140 to 169 | 142 to 172 | 142 to 180 |
| Start of `gridse up` until both gateways are ready, s | 1.38 | 1.31 | 1.50 |
| Memory after 38 snapshots, without the replayer: PSS, MiB | 1,490 | 1,557 | 1,413 |
| The same as a sum of RSS, MiB | 1,721 | 1,789 | 1,645 |

The RMS magnitude error is 9.39e-5 pu, against a published sigma of 9.33e-5 pu. PSS by role: gateways 400 to 406 MiB,
stores 314 to 399, coordinators 283 to 356, workers 264 to 268, consensus 122 to 126, supervisor 15.

`./run.sh --snapshots 300` ran once, on the loaded development machine: 300 of 300 hits up to topology version 60, median
wait 649 ms, p99 976 ms, maximum 1,045 ms, RMS error 9.36e-5 pu.

## Stages of the wait

The logs have no per-snapshot timestamps. Instead, a script read each process's CPU clock every 8 ms during nine snapshots
of each run, and took each interval's median by role. The stages are inferred from which role is busy, so a boundary is
uncertain by about 8 ms, and a wait for a disk shows only as a gap. CPU milliseconds per interval in run 2:

```text
start, ms     0   8  16  24  32  40  48  56  64  72  80  88  96 104 112 120 128 136 144 152
gateways     27  24  21  20  21  21  17  18  12   4   0   0   0   0   0   0   3   7  10   9
workers       1   1  50  80  71  79  76  71  77  79  83  49  12  45 116  16   4   7   0   0
coordinators  1   1   2   2   2   2   3   3   2   3   4  14  15  12   2   2   5   1   0   0
stores        0   0   6  11  10  12  11  12  12  13  13   8   3   4  15  16   7  10   1   0
replayer      5   3   2   2   2   2   1   1   1   0   0   0   0   0   0   0   0   0   0   2
```

| Stage | Interval, ms | CPU of all replicas, ms |
|---|---|---|
| Gateways receive, decode and route the frames | 0 to 70 | 185 |
| Workers estimate zones and feeders, and store the inputs | 16 to 92 | 730 in workers, 110 in stores |
| Coordinators solve the borders | 88 to 110 | 41 |
| Workers back-substitute and write the shards | 108 to 128 | 177 in workers, 35 in stores |
| Manifest and commit | 128 to 136 | about 20 |
| A gateway fetches and encodes, the reader decodes | 136 to 156 | about 45 |

The first stage sets the pace of the second. The two gateways use little more than one core each for 70 ms, while the workers
keep only about 10 of the 32 cores busy and finish some 20 ms after the gateways do. A faster estimator alone would therefore
leave the wait above 100 ms. The border solve uses one core per coordinator for 20 ms while the rest is nearly idle.

## One thread, beside power-grid-model

The peer is power-grid-model (PGM) 1.13.220 on Python 3.13, the newest version that pip offered; the test data is from 1.13.267.
Each time is the median of five warm snapshots, in runs 1, 2 and 3. Errors are RMS magnitude errors against the truth.

| Network and sensors | Estimator | Time, ms | Slowest snapshot, ms | Error, pu |
|---|---|---|---|---|
| Preset | gridse | 232, 249, 254 | 316 | 9.42e-5 |
| | PGM iterative linear | 504, 503, 527 | 694 | 1.04e-4 |
| | PGM Newton-Raphson | `SparseMatrixError` | | |
| Preset, voltage sensors only at sources | gridse | 238, 239, 245 | 299 | 5.44e-4 |
| | PGM iterative linear | 94, 94, 86 | 98 | 6.92e-4 |
| | PGM Newton-Raphson | 134, 130, 127 | 151 | 5.16e-4 |
| `simbench-hv1` | gridse | 145, 159, 155 | 181 | 1.91e-4 |
| | PGM iterative linear | 871, 887, 950 | 965 | 2.09e-4 |
| | PGM Newton-Raphson | `SparseMatrixError` | | |
| `simbench-hv1`, voltage sensors only at sources | gridse | 128, 137, 128 | 141 | 1.03e-3 |
| | PGM iterative linear | 71, 75, 70 | 99 | 1.30e-3 |
| | PGM Newton-Raphson | 97, 114, 122 | 138 | 1.17e-3 |

The first version of the comparison used PGM's default of 20 iterations, and both methods failed on a 2,000-bus preset.
That was unfair: the linear method was converging slowly, and it succeeds within 100. The script now allows 200.

gridse is 2.0 and 5.7 times as fast with all sensors, but only because PGM converges slowly with many voltage sensors. Where
it converges quickly, its linear method is 2.5 and 1.8 times as fast as gridse. PGM computes neither standard deviations
nor bad-data tests.

| `gridse estimate` as a whole process, s | 1 thread | 32 threads |
|---|---|---|
| Preset | 0.79, 0.77, 0.79 | 0.44, 0.55, 0.38 |
| `simbench-hv1` | 0.47, 0.59, 0.52 | 0.30, 0.35, 0.33 |
