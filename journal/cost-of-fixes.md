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
nodes take 132 to 143 ms of that time instead of 111 to 125. Their [mutual TLS](bug-unauthenticated-etcd.md) is the likely cause, but was not timed alone.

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
