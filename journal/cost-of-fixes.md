# What the fixes of 0.3.0 cost

Each bug's entry has its own cost. The question here is whether all of them together endanger the deadline of 1.5 s at 40,000 buses. They do not.

Release 0.2.0 (22e56d9) and 7d01771 ran alternately, three times each, on an idle VM with 32 AMD EPYC vCPUs. The tables have every run.

    python3 benchmarks/latency.py --period-ms 250 --deadline-ms 1500 --snapshots N OPTIONS

| Field conditions with switching, 300 snapshots | 22e56d9 | 7d01771 |
|---|---|---|
| Hits | 300, 300, 300 | 300, 300, 300 |
| Wait: p50, ms | 56.0, 60.6, 63.4 | 58.7, 60.7, 62.9 |
| p99, ms | 244.8, 92.0, 96.6 | 77.7, 116.5, 79.0 |
| Maximum, ms | 291, 290, 288 | 293, 292, 301 |
| CPU ms per snapshot | 619, 660, 694 | 681, 705, 724 |
| Memory, MB | 1,542, 1,497, 1,518 | 1,578, 1,592, 1,591 |
| RMS error, pu | 5.4e-4 | 5.5e-4 |

| Clean input, 60 snapshots | 22e56d9 | 7d01771 |
|---|---|---|
| Hits | 60, 60, 60 | 60, 60, 60 |
| Wait: p50, ms | 51.2, 54.3, 61.5 | 56.0, 53.7, 56.7 |
| CPU ms per snapshot | 575, 593, 666 | 639, 625, 644 |
| RMS error, pu | 1.21e-4 | 1.15e-4 |

The waits differ by less than the runs of one commit do. The median CPU time is 7 to 8% higher, and the memory 5%. Under field conditions the consensus
nodes take 132 to 143 ms of that time instead of 111 to 125. Their [mutual TLS](bugs/unauthenticated-etcd.md) is the likely cause, but was not timed alone.

## After the alarms' new rule

The same method, with `--conditions field --switch-every 5` and 120 snapshots.

| | 22e56d9 | 2731b42a |
|---|---|---|
| Hits | 120, 120, 120 | 120, 120, 120 |
| Wait: p50, ms | 57.0, 59.4, 62.2 | 67.6, 64.2, 69.9 |
| Maximum, ms | 286, 294, 298 | 295, 288, 296 |
| CPU ms per snapshot | 623, 658, 677 | 1,015, 970, 1,082 |
| Of that, gateways | 124, 130, 135 | 425, 412, 469 |
| Memory, MB | 1,341, 1,363, 1,363 | 1,695, 1,676, 1,600 |
| RMS error, pu | 6.8e-4 | 7.0e-4 |

The deadline holds, but the median CPU time is 54% higher and the memory 23%, mostly on the gateways. The [exposure of alarms](alarm-exposure.md) is the likely cause, and was not timed alone.
In two runs the gateways were still busy after the last snapshot, so at this period of 250 ms the alarms' evaluation probably lags.

## With the alarms' block solver

The same options, with 300 snapshots.

| | 22e56d9 | 7439b95b |
|---|---|---|
| Hits | 300, 300, 300 | 300, 300, 300 |
| Wait: p50, ms | 58.6, 62.4, 57.5 | 68.4, 62.9, 66.2 |
| p99, ms | 80.6, 81.3, 77.1 | 90.0, 84.5, 81.9 |
| Maximum, ms | 295, 295, 292 | 298, 297, 302 |
| CPU ms per snapshot | 646, 691, 637 | 887, 835, 863 |
| Of that, gateways | 131, 138, 128 | 264, 254, 258 |
| Memory, MB | 1,518, 1,492, 1,496 | 1,753, 1,775, 1,762 |
| RMS error, pu | 5.4e-4 | 5.5e-4 |
| Findings | 281, 281, 282 | 257, 253, 253 |

The median CPU time is now 34% above that of 0.2.0, and the memory 18%.

## The final code

The same method and VM size. The commands are those of [performance.md](../docs/performance.md). 4a8ee75b is the last commit that changes `src/`.

| Field conditions with switching, 300 snapshots | 22e56d9 | 4a8ee75b |
|---|---|---|
| Hits | 300, 300, 300 | 300, 300, 300 |
| Wait: p50, ms | 61.1, 62.6, 63.5 | 69.4, 70.3, 62.9 |
| p99, ms | 76.3, 83.6, 236.0 | 86.5, 92.1, 86.7 |
| Maximum, ms | 294, 292, 300 | 299, 296, 291 |
| CPU ms per snapshot | 666, 690, 688 | 894, 910, 835 |
| Of that, gateways | 134, 139, 138 | 273, 276, 254 |
| Memory, MB | 1,524, 1,506, 1,507 | 1,751, 1,765, 1,763 |

The median CPU time is 30% higher, and the memory 17%.

| `overload.py --roles gateway --duty-cycle 0.1 --capacity 0.98` | 22e56d9 | 4a8ee75b |
|---|---|---|
| Published, of 30 | 30, 30, 30 | 9, 17, 20 |
| Of those, late | 4, 6, 4 | 9, 14, 9 |
| Reported as skipped | 0, 0, 0 | 19, 12, 10 |
| Values on time | 3.9%, 4.0%, 5.8% | 0.0%, 0.1%, 0.7% |
| Longest wait, s | 3.9, 2.3, 2.3 | 8.8, 9.2, 8.8 |
| Hits after the overload, of 4 | 4, 4, 4 | 4, 4, 3 |

So the skips for a backlog have not cured K30, and this overload is worse than with 0.2.0. The capacity is that of an earlier release on another VM, and a gateway now needs twice the CPU time, so the
factor of the overload is probably larger too. That was not separated. At d82f2e03 the longest waits were 9.4, 9.4 and 8.1 s, against 4.0, 4.3 and 4.4 s.

The next runs precede the reverts of two alarm fixes and one estimator fix.

| 100 snapshots, or one thread | 22e56d9 | f8673b2c |
|---|---|---|
| Clean: hits | 100, 100, 100 | 100, **69**, 100 |
| Wait: p50, ms | 57.8, 62.4, 61.6 | 63.6, 131.8, 68.1 |
| p99, ms | 71.5, 82.7, 71.2 | 80.3, unbounded, 90.6 |
| CPU ms per snapshot | 605, 656, 628 | 800, 1,361, 838 |
| JSON: hits | 100, 100, 100 | 100, 100, 100 |
| Wait: p50, ms | 91.4, 98.1, 105.5 | 91.7, 117.8, 99.8 |
| CPU ms per snapshot | 684, 741, 737 | 844, 935, 876 |
| One thread, clean, ms | 91, 96, 94 | 110, 112, 105 |
| Field | 101, 101, 105 | 140, 119, 118 |
| Dense meshing, clean | 128, 120, 127 | 171, 141, 143 |
| Field | 142, 154, 144 | 171, 163, 170 |
| Urban meshing, clean | 154, 149, 148 | 232, 213, 174 |
| Field | 171, 167, 170 | 210, 225, 189 |
| Sparse metering, clean | 88, 80, 80 | 109, 94, 118 |
| Field | 92, 125, 89 | 114, 108, 105 |
| File to file, one thread, clean, s | 0.82, 0.93, 0.84 | 0.93, 1.10, 0.80 |

In the run with 69 hits, the consensus nodes needed 261 ms per snapshot instead of about 140, and the next cluster took 2.7 s to start instead of 1.7. That suggests a slow host, at a period of
only 250 ms. The reasons for the misses were not kept, so it is not proven. The run was not repeated.

| Reads and storms | 22e56d9 | 27f8c6d6 |
|---|---|---|
| The replayer with 1,000 readers: p50, ms | 68, 70, 70 | 135, 73, 81 |
| p99, ms | 120, 108, 113 | 231, 118, 117 |
| Gateways' CPU ms per snapshot | 394, 399, 402 | 681, 503, 549 |
| 20 old events with values, ms | 854, 679, 671 | 733, 676, 720 |
| A backup, ms | 6,575, 5,035, 4,136 | 4,623, 4,285, 4,460 |
| Storm over HTTP: reply p99, ms | 34, 29, 29 | 136, 31, 32 |
| Longest wait, ms | 1,001, 997, 1,004 | 1,059, 997, 993 |
| Storm over MQTT: p50, ms | 16, 16, 17 | 30, 23, 24 |

During the first of these pairs, the VM's CPUs waited about 200 s for the host's, against at most 6 s in the others.
