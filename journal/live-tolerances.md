# Learned tolerances on a cluster

## Problem

Assumed tolerances cost a factor of 6 in accuracy on an exact model, so they must be learned. But an estimate must stay a
pure function of one snapshot and one topology version, or twins disagree and audits fail.

## How the values reach a worker

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Each worker learns for its feeders | A shard would depend on the snapshots that its worker happened to see |
| Inside each feeder's plan | Every digest would cover them for free, but a change would rewrite 9.5 MB of plans, and recompile every estimator and route |
| Inside a small blob that wraps the plans | The first intention. It still writes about 200 blobs and new layouts per change, and every history read would have to locate its bus again |
| **In the topology record, and from there in each slice batch, factor request and stored input** | About 110 bytes per message and per feeder. A pass digest covers the inputs, and an audit reads them |

A snapshot's tolerance version only grows, like its model version. The first draft therefore discarded a worker's state on a
newer one, and made the gateways send their slices again. But slices do not depend on the tolerances, and a gateway that
had failed since would have taken its frames with it. Now the worker keeps the slices and repeats its passes, and the
coordinator selects only factors of its round's tolerance version.

Both coordinators learn from the attempts that they completed, so their proposals can differ. They derive the `request_id`
from the version being replaced, and the log's idempotency takes one of them.

`GET /v1/topology/{version}/network` omits the learned values. With them, downloading, editing and activating a model
would silently fix every tolerance.

## Measurements

Local clusters of 40,000 buses with a period of 2 s, on a shared machine.

On an exact model (seed 22), against converged plain WLS of the same readings:

| Snapshot | Version | RMS error over that of WLS | Coverage of the 95% interval |
|---|---|---|---|
| 2 | 2 | 3.53 | 99.5% |
| 3 | 3 | 1.19 | 99.5% |
| 4 | 4 | 0.999 | 95.6% |
| 16 to 20 | | 0.999 to 1.002 | 96.5% |

The demo under field conditions (seed 21, 300 snapshots) appended two tolerance versions in its first three snapshots, and
none afterwards. All 300 snapshots were hits, with an RMS error of 6.9e-4 pu and a coverage of 95.6%. None of its 55 alarms was
raised for a bus within its limit. Of 208,095 significant voltage violations, counted per bus and snapshot, one was false.

## The model of release 0.1.0

Its compiled form lacks `p_specified`, from which an unmeasured load now gets its prior. Filling it in while loading the
planner would have left the stored plans of all unswitched feeders without it. Instead a coordinator compiles the stored
network file again and activates it, once, by the ordinary path. With that, a stopped 0.1.0 cluster of 40,000 buses was
ready 2.9 s after its start, against 1.6 s for a new one. Above 256 MiB the file is left to the operator: at 4 million buses
compiling takes 10 GB, and both coordinators would run out of memory at every start.

## Found on the way

- An exported case had no labels of held and pseudo values. They used to affect only the reported shares; now they affect
  the estimate, so the export includes `updates.json`.
- Ten cluster tests compared two runs, or expected version 2 after their own change. They now read the version's
  tolerances, or fix them.
- With readings much less noisy than their sigmas, the first learner divided a variance by 16 in every snapshot without
  reaching 0. Offline the bound on the rounds hid that; on a cluster it was one topology version per snapshot.
