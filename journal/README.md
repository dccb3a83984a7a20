# Journal

One entry per design decision: the problem, each option with its numbers, and what failed. An entry describes the code of its time;
the manual describes today's. [bugs/](bugs/) has one note per bug, and the patches here plant bugs that the simulator must find.

[open-bugs.md](open-bugs.md) lists what is still lost or wrong, and what to try next.

## The estimator

- [The baseline](baseline.md)
- [The correction step](correction-step.md)
- [Drawing feeders and zones](zone-drawing.md)
- [Ordering and wide fronts](ordering.md)
- [Laterals: a second solver for radial subtrees](laterals.md)
- [Stars and lattices](network-shapes.md)
- [Observability and barely determined directions](observability.md)
- [Feeders without a voltage reading](voltage-level.md)
- [Bad data and wrong switch states in one pass](bad-data.md)
- [Wrong states that no single reading proves](weak-evidence.md)
- [One error model in place of the special cases](error-model.md)
- [Learning the tolerances](tolerance-learning.md)
- [The error with voltmeters only at the sources](source-voltmeters.md)
- [One prior for unmetered loads](load-prior.md)
- [One table of hypotheses](hypothesis-table.md)
- [Misleading values where readings are few or old](misleading-values.md)
- [Labelling held values and pseudo-measurements](held-and-pseudo-values.md)
- [Frozen readings](frozen-readings.md)
- [Per-phase voltages in the balanced estimate](phase-voltages.md)
- [Flows do not follow from the published voltages](flows-and-voltages.md)
- [Groups and accuracy](groups-and-accuracy.md)
- [Leads in the estimator](estimator-leads.md)
- [Calibration: the method](calibration.md)
- [Outages as hypotheses across feeders](outage-hypotheses.md)
- [Error bars that cover a lone voltmeter's fault](lone-voltmeters.md)
- [A prior on ties between sources](tie-prior.md)
- [Known issues of the estimator and the calibration that are limits](estimator-limits.md)

## Phases and models

- [The network model per conductor](conductor-model.md)
- [Importing OpenDSS, CIM100 and pandapower](import.md)
- [Reading and writing datasets](input-formats.md)
- [Which element of a new model keeps a switch state](model-identity.md)
- [One mapping of element IDs per activation](element-mapping.md)
- [Replacing the network model live](model-activation.md)
- [The estimator per phase](per-phase-estimator.md)
- [Hypotheses across phases, and error bars for idle loads and hidden sags](hypotheses-across-phases.md)
- [Covering what a joint or a wrong tie does to other feeders](bus-shifts.md)
- [Events that no sensor shows, and steps as an input of the estimate](events-without-evidence.md)
- [The cluster per phase](per-phase-cluster.md)

## Alarms

- [Alarms](alarms.md)
- [Evidence of a recovery](alarm-exposure.md)
- [Unconfirmed alarms and unreported openings](unconfirmed-alarms.md)
- [Causes of alarms in the topology version](kept-causes.md)
- [Fewer alarms than release 0.2.0 behind wrong taps](fewer-alarms-behind-wrong-taps.md)
- [The cost of alarms](alarm-cost.md)
- [The alarms' rules in full](alarm-rules.md)
- [The alarm log](alarm-log.md)
- [Alarms per phase](phase-alarms.md)

## Telemetry

- [One rule that orders switch reports](switch-order.md)
- [Held values as registers](held-registers.md)
- [Copying held values between the gateways](held-value-replication.md)
- [Telemetry files are activated whole, and a gateway guesses nothing](telemetry-activation.md)
- [Telemetry without failover](telemetry-redundancy.md)
- [Reading the point map, and checking it](point-map.md)
- [What a device's value means](signal-meaning.md)
- [Lost telemetry](lost-telemetry.md)
- [A gateway's telemetry is a role](telemetry-role.md)
- [The telemetry thread's time, and the wait for omitted values](telemetry-speed.md)
- [Reading IEC 104 and DNP3 outstations](outstations.md)
- [What confirms an outstation's point, and how an estimate shows doubt](outstation-evidence.md)
- [Why each condition of the telemetry remains](telemetry-conditions.md)
- [Load profiles from meter data](load-profiles.md)
- [A study's state and error bars](study-error-bars.md)

## The protocol

- [Why this is a cluster](why-a-cluster.md)
- [The commit](commit-design.md)
- [When to stop waiting](cutoffs.md)
- [Waiting for a stream that may be dead](silent-streams.md)
- [Attempts that run ahead of a cutoff](speculative-attempts.md)
- [How the tree coordinates](tree-coordination.md)
- [Four causes of misses at 4 million buses](skips-at-scale.md)
- [Twins that always run, or hedging after a delay](twins-or-hedging.md)
- [Which hedges and feedback rules to keep](timing-mechanisms.md)
- [What a failed worker costs](worker-failure.md)
- [What a machine's failure and return cost](machine-failure.md)
- [The order of a worker's work](overload.md)
- [Placing feeders by measured cost](placement.md)
- [Adding and draining nodes](membership.md)
- [Switching storms](switching-storms.md)
- [Cluster time](cluster-time.md)
- [Publication after the clocks were ahead](clock-steps.md)
- [Timeouts between sites](round-trip.md)
- [Publishing without the newest store](unavailable-plans.md)
- [Calibration on a cluster](live-calibration.md)
- [Learned tolerances on a cluster](live-tolerances.md)
- [Readers never affect the record](readers-and-the-record.md)

## Storage and consensus

- [The engine under the stores](blob-engine.md)
- [Compression](compression.md)
- [Restoring three copies](store-repair.md)
- [A third copy of what cannot be recomputed](hinted-handoff.md)
- [Copies return from their substitutes](substitute-copies.md)
- [Sites and tolerated failures](sites.md)
- [Four known issues about lost data are conditions](storage-conditions.md)
- [The status says what is at risk, and what is lost](unreadable-estimates.md)
- [Restarting etcd members safely](etcd-recovery.md)
- [Consensus recovery with a fixed membership](fixed-membership.md)
- [The load on a slow etcd](etcd-load.md)
- [Keeping etcd and memory flat](bounded-growth.md)
- [Backup and restore](backup.md)
- [Which data a directory of `gridse up` may run on](data-directory-ownership.md)

## Speed

- [From snapshot to reader](latency.md)
- [The speed of one pass](estimator-speed.md)
- [Nodes and rows in SIMD lanes](zone-kernel.md)
- [The cost of the error model](error-model-speed.md)
- [The offline command's time outside the estimator](offline-speed.md)
- [What the fixes of 0.3.0 cost](cost-of-fixes.md)
- [Gateway memory and the first snapshot](gateway-memory-and-startup.md)
- [The stall of ten seconds](ten-second-stall.md)
- [The final figures of 0.2.0](final-figures.md)
- [The cost of the table of hypotheses](hypothesis-table-speed.md)
- [One smoother for one to four conductors, and a flat profile](block-smoother.md)
- [Repeated fits in the table of hypotheses](repeated-fits.md)
- [A cached layout and cheaper scores for the table of hypotheses](table-layout.md)
- [Fewer instructions and less memory in the zones](lean-zones.md)
- [The data path](data-path.md)
- [Why a worker costs more than the offline estimator](worker-cost.md)
- [The cost of an idle etcd, and of the stores](idle-cost.md)
- [The cost of the whole cluster](whole-cluster-cost.md)
- [Where the time goes](where-the-time-goes.md)
- [One-core machines](one-core-machines.md)
- [The figures of 0.4.0](figures-of-0.4.md)
- [Review of planning per area](limits-review.md)
- [Review of the calibration's areas, and of early planning](calibration-areas-review.md)

## Scale

- [Scaling to 4 million buses](scaling.md)
- [The reduction tree](reduction-tree.md)
- [The coordinator at 4 million buses](coordinator-at-scale.md)
- [A coordinator for 4 million buses on one core](compiled-model.md)
- [Replaying 4 million buses from many processes](distributed-replay.md)
- [A network of any size that fits the gateway's memory](large-network-downloads.md)
- [Autonomous areas](autonomous-areas.md)
- [Planning per area](planning-per-area.md)
- [Traffic in the tree of areas](tree-traffic.md)
- [The arithmetic and the bytes of the reduction tree](tree-arithmetic.md)

## Interfaces and operation

- [Aggregates](aggregates.md)
- [Studies](studies.md)
- [The gateway's read path](read-path.md)
- [The cost of a gateway](gateway-cost.md)
- [Response formats](response-formats.md)
- [1,000 readers](many-readers.md)
- [The history of a bus](history.md)
- [Limits on HTTP requests](request-limits.md)
- [The network layer](network-layer.md)
- [How clients follow the cluster](client-failover.md)
- [The web console](console.md)
- [When the console says "Live"](console-freshness.md)
- [Metrics without a connection to every node](monitoring.md)
- [Process supervision and deployment](process-supervision.md)
- [Rolling restarts](rolling-restart.md)
- [Rotating certificates and the authority](certificate-rotation.md)
- [Packaging](packaging.md)
- [What the manual keeps](manual.md)

## Testing and the build

- [The generator and the replayer](generator.md)
- [Field conditions in the generator](field-conditions.md)
- [Which withheld buses make a miss](hit-rule.md)
- [An independent reference estimator](reference-estimator.md)
- [A reference for the error model](reference-error-model.md)
- [Checking estimates with their listed weights](listed-weights.md)
- [The promise checker](promise-checker.md)
- [The deterministic simulator](simulator.md)
- [Sanitizers in CI](sanitizers.md)
- [Build speed](build-speed.md)
- [Tests, checkers and promises that changed since 0.2.0](changed-tests.md)
- [Fault runs on separate machines](fault-runs.md)
- [Fault runs under field conditions](field-fault-runs.md)
- [The promise check at 40,000 buses on one host](local-fault-runs.md)
- [Fault runs across calibrations](calibrated-fault-runs.md)
- [The promise check of release 0.4.0](release-fault-runs.md)
- [The checks of release 0.4.0](release-checks.md)

## Reviews

- [Review of structure and style](style-review.md)
- [An independent review of the load prior, the hypotheses, the kept causes and the importer](estimator-review.md)
- [A review of the coordinators' bus shifts](bus-shifts-review.md)
- [An independent review of telemetry and readings](telemetry-review.md)
- [An independent review of studies, aggregates and the sign-in proxy](scada-review.md)
- [An independent check of sites, repair, clock steps and model identity](sites-review.md)
- [An independent review of the estimator per phase, and of the new hypotheses](phases-review.md)
- [A review of the block smoother for laterals of several conductors](answers-review.md)
- [An independent check of the hypotheses across phases](kernel-review.md)
- [An independent review of areas, standby backups, readers and failed streams](data-path-review.md)
- [An independent review of the alarms per phase and of the TLS path](alarms-review.md)
- [An independent review of the outstations](datapath-review.md)
- [An independent review of lasting exclusions, the telemetry role and the alarms' examinations](telemetry-and-alarms-review.md)
- [A review of the per-phase cluster, the evaluation's deadline and the telemetry status](phase-cluster-review.md)
- [An independent review of speculative attempts and cold backups](scale-review.md)
