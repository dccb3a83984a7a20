# The cluster per phase

[The estimator](per-phase-estimator.md) expands a plan of nodes into one of conductors. The goal was to run the cluster on those plans with the balanced mode's code.
The planner has one hook, `grid::PlanExpander`. Plans and factors carry couplings, and a sensor has three readings in the catalog. Workers, the pass and the stores do not know the mode.

## Plans under switching

A conductor's plan needs its voltage without load, which sets its frame and tells a neutral from a phase, and whether it has a supply.

| Option | Verdict |
|---|---|
| Solve the network without load for each topology version, as the offline estimator did | About 1 s per switching at 40,000 buses. Its rounding also changes the plans of unaffected feeders |
| Solve only the affected feeders (not built) | Their heads need the upper level's solution, so the result depends on the order of changes |
| **Solve once per model, and trace the supply per version** | A plan is a function of the model and the states. Sections that the file leaves dead are described under one closure each |

The supply is traced over the whole network, so a per-phase model is one area. More areas need a trace from each area's own part of the model.

## What a reader gets

`buses` keeps one row per bus, so existing programs work. Its `u_pu` is the mean of the phases: the positive sequence does not exist for a lateral, and the worst phase jumps between both limits.
Shards store the leg powers and wire currents, because coupled flows do not follow from one wire's voltages.

## Speed

The job is [the command below](#the-command): 40,000 buses, a switching in every snapshot, and ten host faults per run. A killed host restarts at once, and a pause lasts 5 s.

| Run | Hits | Median wait, ms | CPU ms per snapshot: workers, gateways, coordinators |
|---|---|---|---|
| Busy machine without faults, first version | 14 of 15 | 1,083 | 2,838, 3,216, 479 |
| The same, after the optimizations of the estimator and the gateway | 24 of 25 | 495 | 2,815, 1,536, 437 |
| Quiet machine, `040b07a3` | 150 of 150 | 362 | 2,752, 1,142, 485 |
| Quiet machine, `bfac5bae` | 150 of 150 | 325 | 2,103, 1,006, 436 |

- Both misses were the first snapshot. In the second run, it cost the workers twice the usual CPU time. On the quiet machine, each of the first three took about 1,040 ms, which was not traced.
- Of the last run's 322 ms, the ingest takes 49, the upward pass 65, the root solve 106, the downward pass 35, the commit 10, and the delivery 57.
- A gateway's profile is led by the estimator, which it runs to examine alarms.
- Per snapshot, factors are 5.8 MB, corrections 4.1 MB and the workers' writes 10 MB. Leg powers and wire currents are stored as plain floats; coding them was not tried.
- No run used separate machines, or 300 snapshots in a row.

## Calibration

Entries and row weights got a `conductor`. A tap needs the majority of a transformer's cores, and a shunt's status holds for all legs. The corrected network is refused, because the file has no impedance per wire.
Each figure is the RMS error in pu of 4 snapshots after 48, under field conditions, with one seed.

| Network | Before | After |
|---|---|---|
| Preset at `--scale 0.04`, two seeds | 7.4e-4, 7.2e-4 | 5.1e-4 (coverage 89.5%), 4.1e-4 (99.3%) |
| IEEE 8500 nodes | 1.46e-3 | 5.1e-4 (95.7%) |
| EPRI Ckt5, K1, SMART-DS P4U | 1.39e-3, 1.36e-3, 1.36e-3 | 3.8e-4, 4.8e-4, 7.4e-4 |
| IEEE 123, European LV | 1.16e-3, 2.2e-4 | 1.03e-3, 2.0e-4 |
| IEEE 13 from OpenDSS and from CIM, ACEP | 2.04e-3, 2.07e-3, 1.3e-2 | 2.11e-3, 1.88e-3, 1.3e-2 |

Small feeders gain nothing. A neutral's impedance and mutual impedances are not fitted.

## The promise checker

A second per-phase estimator in Python would repeat the wiring, the couplings and the priors. The checker runs `gridse estimate` on the recorded frames instead. That finds mixed snapshots, wrong labels and
lost readings, but shares the estimator's bugs, which the power flow and PGM's validation cases have to find.

## The command

    python3 benchmarks/time_breakdown.py OUTPUT --three-phase --snapshots 150 --lead-s 12 --host-cores 8 --fault-scope host --fault-interval-s 30

This runs the preset's 40,000 buses under field conditions on three loopback hosts of one 32-core VM, and kills or pauses all nodes of a host every 30 s.
At commit `bfac5bae`, 150 of 150 snapshots were hits. The median wait was 325 ms. The first three took up to 1,048 ms, and the others up to 605 ms. The nodes without etcd used 3.9 s of CPU time per snapshot.
