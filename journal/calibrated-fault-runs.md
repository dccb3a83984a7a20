# Fault runs across calibrations

## Problem

The [last fault runs](field-fault-runs.md) predate the listed weights, calibration, standby backups and the reduction tree. A model that wrote none of those
extended the checker from the manual, without reading `src/estimation` or `src/calibration`, and repeated the check once, at 00d48c7.
**The comparison of values failed for 9 of 989 estimates at 40,000 buses.** Every other check passed. No limit was changed.

## What is promised, and what is checked

The five promises of the README are promises 1 to 5 of the manual, and each of its nine has a check.

| Further statement of the manual | Check |
|---|---|
| An estimate follows the calibration of its version | New: the reference applies it to readings, branches, shunts and sigmas |
| A calibration never expires, and each version names the last change of it | New: read after the load, and compared along the log |
| Held and pseudo values keep their labels, and get a further variance | New, in `inputs` and `weights` |
| A rollback is in the log exactly once | By this run's script, not by the checker |
| Alarms, histories, flows, model activations, backups, retention, membership, MQTT and C37.118 | None. Only their own tests and the simulator cover them |

## Extending the reference

| Difference | Cause |
|---|---|
| Variances of held injections, 0.35 to 2.3 times the expected ones | The "size" of a row is its specified power, not its reading. With that, held voltages match to 0.1% too |
| A calibrated current's variance, 4 to 7% too small | Reference: the variances belong to the delivered angle |
| Priors in a scope, without any calibration | Checker: a load transfer brings in readings that the scope lacks. Those feeders' priors are no longer checked |
| No optimum, at 12 withheld buses with a sigma of 12 pu | gridse gave a doubted tap a variance of 256 pu², which was fixed before the run. Excluding those buses from the convergence test failed, because their drift moves others by 2e-7 pu. The reference now also stops at steps below 0.001 σ |

Two rehearsals had no calibration at all. In one, every feeder of 800 buses was probably switched between the samples. The other had 8,000 buses in several areas, where a switch
discards the samples of its whole substation; that cause is read from the scheduler, and was not isolated. So three deployments below switch less often.

## Method

Eight deployments ran side by side for 570 s, on four-core VMs with TLS, with the generator seeds 101 to 108, which no rehearsal used.

| Deployment | Checker, and snapshots per switching | Faults | Published of 285 | Solved | Failed |
|---|---|---|---|---|---|
| Three servers | `run`, 2 | 173 | 235 | 189 | 5 |
| Three and a witness | `run`, 2 | 226 | 246 | 195 | 4 |
| Four | `run`, 2 | 226 | 250 | 188 | 0 |
| Five | `run`, 2 | 286 | 257 | 197 | 0 |
| Six, `--area-size 10000` | `run`, 5 | 344 | 254 | 220 | 0 |
| Ten, 80,000 buses in 20 areas | `replay` with meters 300 to 1,400 ms late, 10; every area and two substations observed | 569 | 264 | 113 of a substation | 3 |
| Three, 800 buses, `harsh`, 500 ms | `run`, 100 | 175 | 942 of 1,140 | 939 | 20 |
| The same under `field`, with switching that the readings contradict | `run`, 2 | 167 | 954 of 1,140 | 664 | 0 |

`run` sends no frames for every 14th snapshot. Of the 2,166 faults, 949 were kills and 1,081 pauses of one node. Coordinators were only paused for the first 400 s, so that rounds could finish.
Each deployment also had six partitions, five power losses, two paused machines, packet loss, a slow disk, an empty disk and an old disk. Three power losses hit all machines, and after two of them one stayed down.

Beside `run`, a breaker chattered for 75 s, 32 threads (8 at 800 buses) switched lines for 37 s, meters jittered for 80 s, and an operator rolled the calibration back and forth for 75 s.
That made 84,462 further changes and 74 calibration versions at 40,000 buses. To keep the readings consistent, the breaker reclosed with the same effective time, and the storms
switched de-energized lines and unloaded spurs whose voltage readings were removed. Those exempted no estimate from its solve. The details of each estimate were read and checked on 336 cores.

## What held

At 40,000 buses: 154,949 border values, 55,414 reads after an acknowledgement, 4,927 reads of `latest`, 102,829 topology acknowledgements and 313 audits.
All clusters were healthy afterwards, and the supervisors logged no exit other than by SIGKILL.

The sequence that stopped four servers last time was repeated: a store cut off for 22 s during the storm, then a total power loss, one dead machine and one old disk.
It cost each of the 40,000-bus deployments with four or five consensus nodes two snapshots. Three servers waited for the dead machine, as designed.

Thirteen planted edits were each reported. Six were applied to every `run` record: a 404 after recovery, other bytes, another reply to a change, an audit mismatch, an older `latest` and an early outcome.
Seven were applied to two calibrated estimates that pass unedited: an offset of 5e-4 pu, a double count, a border's last bit, a stale zone with values, another topology, no calibration and another calibration version.

## Failed checks

| Estimates | Failure | What is known |
|---|---|---|
| 5 at 40,000 buses, 20 at 800 | Magnitudes up to 3.3 times the limit (1.1e-3 pu), and sigmas up to 67% too small | A feeder's pass lacks entries that its version's calibration has. All 25 pass with the calibration that the gateway lists for each feeder. In the one case traced, an open breaker moved a zone to a neighboring feeder. The index follows only ties that were open when a feeder was calibrated. Four of the five repeat one scenario of the ordinary switching, at 7 buses |
| 4 at 40,000 buses | Magnitudes at 1.03, 1.03, 1.6 and 2.1 times the limit (5.4e-4 pu) | The error of one pass. For the three examined, `gridse estimate` gives the worst bus within 2e-6 pu, and `--converge` passes. The two larger ones lacked half of the streams. In one of them another bus differs offline by 2.4e-3 pu, which was not examined |
| 3 in one substation of 80,000 buses | One angle, twice, at up to 1.13 times the limit; two contradicted readings that keep their weight | Not examined |
| 23 at 40,000 buses, 5 at 800 | A listed angle off by 2π | A bug of the checker, which did not wrap a calibrated angle. The same records pass with the fix, so they are not counted above |

Another 253 estimates at 40,000 buses were suspect and had a late change, which the checker exempts. Solved anyway, 16 miss the voltage limit by up to 3.7 times, and 8 more lack calibration entries.

## Lost entries

The index now lists closed ties too. For each pair of the 11 topologies of seed 101, an index was built from one and applied to the other. Before the change, 10 of the 121 pairs lost
the entries of 70 nodes in all, which matches the 7 buses above. After it, none does. A local run of 800 buses without faults passes the checker both before and after, so it shows only that nothing broke.
The run on separate machines was not repeated.

## Beside the run

| Run | Result |
|---|---|
| Simulator, seeds 4,000,000 to 4,099,999 | No promise is violated. Seed 4046253 has a wait of 835 ms against the limit of 750 ms |
| The same with `--consensus` | No violation |
| `replay` on three servers without faults, meters 500 to 900 ms late, two networks | 500 of 500 hits; p99 1,095 and 1,071 ms |
| The same with all streams jittering from 100 to 900 ms | 500 of 500 hits; p99 1,047 and 1,068 ms |
| `replay` on the 80,000 buses, under the faults | 131 of 285 hits. The misses that were examined had withheld buses in a zone whose only stream came after the cutoff |

Not checked: later commits, clock faults, and full or corrupt disks.
