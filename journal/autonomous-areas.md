# Autonomous areas

The target of 4 million buses was missed twice ([coordinator-at-scale.md](coordinator-at-scale.md)). Each coordinator heard
every frame notice, pass report, shard report and heartbeat. On 899 one-core machines it saturated, and 8 of 60 snapshots were hits.
Relays, lingers and intervals that grow with the cluster only postponed that.

## What grew

`simulate --load 10 50 250` before the redesign, for the busiest node of each role. An area has only 22 buses, so the figures are those of the control plane.

| Areas; nodes | 9; 52 | 48; 252 | 249; 1,252 |
|---|---|---|---|
| Coordinator per snapshot: messages; kB | 873; 170 | 1,916; 644 | 3,193; 5,006 |
| Worker per snapshot | 101; 78 | 356; 730 | 286; 3,621 |
| Gateway per snapshot | 56; 11 | 114; 198 | 227; 2,040 |
| Store per snapshot | 148; 24 | 145; 73 | 127; 331 |
| Coordinator per switch | 36; 37 | 107; 120 | 249; 837 |
| Gateway per switch | 9; 4 | 57; 83 | 115; 633 |
| Coordinator at the start | 656; 648 | 2,947; 3,268 | 14,967; 18,325 |
| Store at the start | 202; 270 | 374; 830 | 1,700; 22,301 |
| Memory in kB: coordinator; gateway; store; worker | 380; 868; 170; 411 | 1,682; 1,858; 529; 496 | 8,100; 6,968; 2,381; 1,098 |

The coordinator's messages grew less than the network only because the heartbeat interval rose from 260 ms to 2.5 s. I had expected only the coordinators to grow.
But the relays moved the growth to gateways and workers, which forward a manifest of all areas, and the workers at the top of the tree pass on every shard report.

The fault seeds had at most two areas of one group each. `simulate --areas` has up to 24. Its first 400 seeds found:

| Seed | Finding |
|---|---|
| 21 | One faulty machine cost a snapshot. A worker that was cut off from the stores kept sending keepalives, and an area's node hedged only against silence |
| 70 | After faults, the cutoffs had moved earlier, and a frame that was punctual by the configured ones was not awaited |
| 212, 301 | The checker took a version that replaces the kept causes for one that changes the tolerances |

With a planted bug that stacks the first of two children's factors twice, 4 of the first 12 seeds violate provenance.

## The design

**Ranges.** Areas are numbered by recursive bisection. A *range* is one area, or a *region* of consecutive areas, split as the
reduction tree splits it. The range of all areas is the *root*. One class runs a snapshot for any range, so a network with one
area is a root whose children are groups, and has no additional hop.

**Hosts.** The root runs on the coordinators. Every other range runs on `twin_count` nodes of the new role `area`, which a
function of the configuration selects, as it does an area's gateways. Without such nodes, each coordinator runs all ranges itself, and
hears only its own. That is the layout of every small cluster, and of every cluster of 0.3.0.

| Step | Message | Content |
|---|---|---|
| Gateway to area | `FrameNotice` | As before, to the hosts of each area that has a sensor of the stream |
| Worker to area | `FactorReport` | The pass, now always with its factor. `FactorRequest`, `ProgressNotice`, `CorrectionBatch` and `ShardReport` stay between these two |
| Up | `RangeReport` | The whole state of a range, resent when it changes: its *offers*. An offer is a fixed selection of children, with its digest, its gaps, whether they are confirmed, the ties that leave it, and the fingerprints of the frames that other ranges use too |
| Down | `RangeRequest` | Names an offer, and the stale buses that only it touches. Without an offer it asks for the report |
| Up | `RangeFactor` | The reduced factor of that offer |
| Down | `RangeCorrection` | For exactly that factor, with the solve digest |
| Up | `RangeCertificate` | Every shard and manifest below is durable. It has the manifests' references, the border values at the ties that leave the range, the missing streams, the zones that are not fresh, and the evidence |

Safety rests on what it did before. An offer's digest covers every pass below it; each child has one slot; a parent takes only offers of
its own topology version; a certificate names the solve digest; one compare-and-swap commits. Factors, corrections and border values are opaque
bytes or words per bus, so conductors need no change here.

**Failures.** Twins that have the same inputs make the same offer, so the first answer is used and nothing is detected. If their offers
differ, the parent takes the better one, and the other if that is overdue. A child whose hosts are all silent at the factor cutoff is left out, and the parent
writes the manifests of its areas, with every zone stale.

### Options that I rejected

| Option | Why not |
|---|---|
| Push each factor with its offer, which saves two traversals | A node may close the boundary of a stale bus only if no other subtree touches that bus, and only the root knows. Without closing, shedding makes the root's problem grow with the network |
| Run the ranges on gateways, which already have the clock, the view and the frames | Readers could then delay the record |
| Run them on workers, listed in the placement | It heals a lost pair of hosts by itself. But each move loses the streams' history, and every sender must agree on a placement that changes during failures |
| Let a missing child's absence follow from a timeout per level | Five levels would take most of the 300 ms between the factor and the commit cutoff. A live child reports before the cutoff instead, so only a silent one is left out, and at the cutoff itself |

## Slices

1. **The per-snapshot path**, as above. It removes the tree from the workers, `SubtreeRequest`, `MissingPasses` and the lingers.
2. **Notices and heartbeats** follow a tree of area nodes. It removes the relays and the growing intervals.
3. **A hash tree of manifests.** A region with many areas stores their references in a manifest of its own.
4. **Switching.** Each area plans its own feeders, and a version lists the areas that it changes.
5. **Starts.** The directory and the placement are split by area, and no node loads the whole model.
