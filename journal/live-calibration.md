# Calibration on a cluster

## Problem

A feeder's calibrator needs minutes of history, but workers keep nothing on disk, fail, and exchange feeders. Its result is about
14 kB per feeder, and must be part of a topology version, so that twins and audits get the same bits. No snapshot may wait for it.

In each table only the last option was built. The others were rejected by reasoning.

## Where the history lives

| Option | Verdict |
|---|---|
| In each worker's memory, fed by the downward pass | Backups omit that pass, so a failure or a move loses the history. It also adds work to the critical path |
| Read an hour of stored inputs for each fit | No state, but 60 shards and inputs per feeder and fit |
| A stored state, and one job per sample | It writes the state six times as often |
| **A stored state, and one job per six samples** | Any worker can run any job. The live path has no code for sampling |

## How a calibration reaches a pass

| Option | Verdict |
|---|---|
| Inside the plans | Gateways would compile their routes again, and the coordinators would hold the whole calibration to replan after a switch |
| One blob for the network | Every worker would load all of it, and one winning feeder would store all of it again |
| **An index of blobs by feeder or group, named in the tolerance record** | That record is already in every slice batch, factor request and stored input, so digests, audits and backups cover it |

The index names no plan. An entry lists its feeders and their ties, and a plan selects the entries of its feeders and of the ties of which
it owns both ends. At first only open ties were listed, which [lost entries](calibrated-fault-runs.md#lost-entries). So a load transfer keeps the moved elements' entries without any write.

The method first required neighbors to hold equal entries for a border bus. Switching makes any bus a border, and one mismatch would
have skipped every snapshot until a rollback. Now only the owner's entry counts.

Calibrations could expire and be renewed like plans. But then a long outage would lose them, and an old version could not be restored.
They are permanent, and a token bucket bounds them. A freeze at first kept the rounds running. Findings only arrive with a new
calibration, so that work had no result, and a freeze now stops it.

## Measurements

`benchmarks/latency.py --conditions field --kill-nodes --period-ms 500 --snapshots 100`, alternately with and without `--no-calibration`,
runs 40,000 buses and kills a store, a coordinator and a worker once. These are the ranges of three runs each on an idle 32-core AMD EPYC.
The build sampled every third snapshot, so that a run had five rounds and four new calibrations. The last column scales the medians' difference by 3/10.

| | Frozen | Calibrating | Scaled to the default rate |
|---|---|---|---|
| Hits | 300 of 300 | 300 of 300 | |
| Median wait | 60 to 66 ms | 58 to 61 ms | |
| Longest wait after the first three snapshots | 71 to 112 ms | 72 to 116 ms | |
| CPU time of all nodes per snapshot | 701 to 788 ms | 819 to 852 ms | 6% more |
| Growth of a store per snapshot | 0.92 MB | 1.69 MB | 25% more |
| Memory of the workers | 325 to 336 MB | 612 to 650 MB | |

One calibration of all feeders takes 71 bytes per bus on each of three stores, measured at 10,000 buses. So at 40,000 buses the limit
is about 35 MB per day. Each version also stores an index of all feeders or groups; one in every round would add roughly 25 MB per day.

Of the 138 ms per snapshot between the medians, 88 are the workers' and 35 the stores'.
Those runs had the first five rounds, in which every feeder is fitted most often. The RMS error over a whole run, whose first third is
uncalibrated, fell from 7.2e-4 to 5.8e-4 pu. One run at the default rate, on a heavily loaded machine, had 326 hits of 330 at a period
of 500 ms, with an error of 5.3e-4 pu.

- The workers' memory nearly doubles. They keep each plan compiled both with and without its calibration, and the decoded proposals.
- A new estimator runs one pass without readings, to fill its caches. The gain of that was not measured separately.
- **A million buses on one machine gave no result.** With 12 workers, two gateways and one replayer on 32 cores, no snapshot was a hit, also with the
  calibration frozen: the frames did not arrive before the cutoff. No round ran. It needs several machines.

## The simulator

With consistent readings, only 84 of 1,500 seeds activated a calibration. Half of the networks now have sensors that always read too high,
and 1,940 of 10,000 seeds did, with no violation. A temporary calibrator that proposed after two of three samples reached 1,243 of 1,500, also with none.

Of 3,000 further seeds of mode `single`, seed 28282 waited 768 ms, against the limit of 750 ms. That was before the reduction tree, and is not fixed.
An etcd election from 244 to 631 ms interrupted a switching storm, and two layouts were planned after it. No calibration job or version was in that
snapshot. But a switched plan of a calibrated feeder is compiled twice and warmed up before its first pass, which adds to such a wait.
Compiling it once, with its calibration, would remove that and some of the memory.

## The rules in 0.4.0

1. One coordinator wins the round by compare-and-swap, and sends a job to the primary of each feeder or group.
2. The worker reads the feeder's samples and its calibrator's state from the stores. It stores the new state, and the new
   calibration if one has won. It runs one job at a time, in steps that start in the idle phase.
   A step waits for a snapshot in flight, unless a whole period has had no moment without one.
3. The coordinator lists the states in etcd, and appends one version for all new calibrations.
4. Workers load and compile those of their own feeders before the version's first snapshot.

If a worker fails, its twin runs the job after 2/5 of the time between rounds, from the same stored state. Six of a feeder's 12 stored calibrations are reserved for those that change its findings or a tap's offset.
The calibrators' states expire like estimates. A frozen calibration keeps an outdated entry, which applies again if the element returns to its earlier state.
