# Open bugs

[known-issues.md](../docs/known-issues.md) has the rows with an expected failure. This page adds what was tried, the bugs without a test, and the leads. Names such as accuracy-7 are those of the testers' reports on f6a69a79.

## Loss

| Bug | State |
|---|---|
| J1, J2 | A returning or late store reports dropped commits, and `continue-without` asks. A wrong declaration shows only when the evidence returns; [the gaps](bugs/unreported-dropped-commits.md). No expected failure |

## Wrong answers with a row

| Bug | What is known |
|---|---|
| K110, K111 | Within one snapshot, no output is true of both states without wide error bars on flawless networks. [Steps](events-without-evidence.md) now cover three quarters of the outages. The rest, taps and joints change no reading beyond its noise |
| K630, K631, K632 | [Limits of the steps](events-without-evidence.md#review-of-the-steps). No fix has been tried. A step would need its subtree to outlast a switching, the frames' format a field for it, and the loads' meters a history |
| K240 | What remains of [accuracy-10](bugs/failed-flow-sensor-clears-overload.md): the balance of the busbar needs powers. On overloaded cores one of its alarms still cleared once, without a test; stale zones are the guess |
| K570 | What remains of [accuracy-7 and K330](bugs/reversed-head-sensor.md) |
| K615, K616 | What remains of [accuracy-7 near peak load, and of K331](bugs/reversed-head-sensor.md#what-an-independent-tester-found) |
| K617 | What remains of [K516](bugs/one-pass-between-areas.md), undiagnosed |
| K618 | The cost of [a fix of the checker](bugs/observer-trusts-area-weights.md). It needs the lower limits of the whole network's pass |
| K571 | No fix has been tried. It [protected a flow with one pseudo component](bugs/pseudo-component-hides-overload.md), which now has a label of its own |
| K283, K505 | A fix of K283 [hid real outages](bugs/deep-sag-raises-no-alarm.md), and was reverted. K505 is the cost of the fix of accuracy-10: both give the same flows |
| K230 | Backfeed is found by rules for the common connections only. A load's meter has no [steps](events-without-evidence.md) |
| K220 | The readings have [an origin per value](bugs/one-label-per-sensor.md). The estimator does not use it yet |
| K270, K190 | What remains of [flags-2](bugs/distant-faults-form-a-cluster.md) and of [its fix](bugs/tie-between-areas-splits-a-cluster.md) |
| K515 | [One pass between areas misses the optimum](bugs/one-pass-between-areas.md), in suspect zones. No fix has been tried |
| K320 | A gap of the [element mapping](element-mapping.md) |
| K610 to K614 | [Gaps of the reads that follow an element](bugs/reads-after-rollbacks.md) |

K615 to K617 are what remains of [accuracy-7](bugs/reversed-head-sensor.md), K331 and K516. K618 is the cost of [the observers' fix](bugs/observer-trusts-area-weights.md), and K620 that of the clock guard.
K635 needs a digest in each activation of a point map. K113 and K130 are fixed. K77, K99 and its second cause were fixed in the recovered work.

## Without a row or a test

| Kind | Findings |
|---|---|
| Estimates | An outage's evidence [does not pass through a group of feeders](bugs/split-feeder-rooted-downstream.md); the error with rooftop solar on one phase, which was [not reproduced](source-voltmeters.md#per-phase); W3 to W5, W7 to W9, W11, W19, W21 to W25; J5 to J7, J9 to J12, J16 to J19, J22, J24 to J28 |
| History | J48, which [risks no blob](substitute-copies.md); substitutes for aggregates and alarm blocks; a lost permanent blob fails every backup, also after `accept-loss`; on saturated cores the status can name intact estimates as unreadable |
| Access | A replaced machine whose site directory has `data` keeps that directory, so `copy_site` sends it new tokens. Only the manual warns |
| Planning | Rounding the starts of meter intervals to the minute refuses 08:00:35 and 08:15:02 as an overlap, as well as some series across a change of daylight saving |
| Activation | Of J23, a renumbering without labels that looks like an edit |
| Telemetry | J14, J15, J31; a paused gateway's old point map, and unknown states that no coordinator hears of. inputs-18, inputs-K23, the set-back form of inputs-K24, W15, W17, W18, W20 and J21 are [undecidable](telemetry-conditions.md); that page also has K260, K300, K580 and K581 |
| Outages | review-11 in workers and gateways; [the first snapshots](bugs/early-cutoffs-interrupt-the-ingest.md) at 4 million buses (J37); J40 with only three stores; limits-2 with all meter streams dead |

## Costs that need another look

- Per phase, a faulty lone meter above delta loads now misleads in 21 of 40 cases instead of 5, as in the balanced mode. That is the cost of [showing metered overloads](bugs/metered-overload-per-phase.md).
- Steps widen healthy buses (K632), and the busbar's balance holds more overload alarms (K505). Neither steps nor the other changes of the estimator since `e090a386` have been timed on idle cores.
- A day of meter data takes 25 to 41 MB instead of 17 to 26. An upload beside a build cost snapshots; measure that on idle cores.
- The floors for drifts raised the RMS error with held readings by a third: 1.41e-3 to 1.97e-3 pu under `harsh`, and 1.11e-3 to 1.49e-3 under `field,held`. `calibration.py --tests harsh` on ten networks misses its limit, with 0.52 against 0.5. [Its parts](bugs/calm-weather-passes-for-certainty.md) are measured.
- Held meters still make the groups' factors larger, though [within a bound](tree-arithmetic.md#held-meters). limits-2 no longer skips a snapshot.
- An MQTT device without times that retains only some states now keeps its zones suspect (K300). An upgrade compiles the model again.
- A study of 40,000 buses takes about 0.9 s instead of 0.33, on busy cores.
- Under `gridse up` the estimation now has a lower priority too, so other programs delay it: 338 to 447 ms against 219 to 295 beside eight busy loops, in one run each.
- Early frames wait in the gateway for the previous snapshot.

## How the last promise check failed

At 44988500, under 774 faults, nothing was lost, changed, reordered or filled in. But 13 of 309 solved estimates missed the reference; [the details](release-fault-runs.md#at-44988500).

| Estimates | Check | State |
|---|---|---|
| 7, with two tolerated failures | Sigmas up to 11 times the reference's, in suspect estimates that a change was too late for | K126. The fault tests still pass `--skip-contradicted` |
| 4, with areas, seed 912 | 26 buses of one 400 V grid with up to 7.8 times the reference's σ, once 0.0014 pu off | Not diagnosed, and the record is gone. The guess is a doubted tap (K26) |
| 2, with telemetry | The previous model's sigmas in the second and third snapshots after an activation | A stated condition, of which the checker exempts only the first snapshot |

The run before it logged an undated switching a day early, while one store's clock was behind and another was cut off. That is fixed, apart from a gateway and all coordinators that start while the stores disagree.
At 0.5.0, seven clusters of 20 areas passed every check but `flows` (K516, since fixed), with 562 estimates under kills, pauses and late frames.

## Leads

- Abandoned gzipped requests now stay queued: after a flood of 15 s, gzipped frames timed out for 33 s instead of 13, in one run each.
- With sites and five etcd members, overloaded cores gave intermittent 503s, once for 7 s; no older build was compared. Fault runs with over 30 areas on one machine, or with two tolerated failures, have not finished since the etcd client changed.
- `up --telemetry` gives up if etcd briefly has no quorum. Single-phase CIM transformers with an `SvStatus` out of service are refused.
- An accepted loss from snapshot 0 excuses blobs that paused stores do not return to a backup; a later backup copies them.
- Just after a store returns, the redundancy summary names its loss as a risk to data, because its peers have not yet compared with it. No fix was tried.
- The console judges a four-wire delta to ground, because an estimate marks only ungrounded buses. `gridse export --bus` takes the ID in each snapshot's own model.
- Per phase, with delta windings and voltmeters only at the sources, symmetric readings give phases that [differ by up to 5e-3 pu](source-voltmeters.md#per-phase).
- With `--part`, a missing stream of any other region excuses a withheld bus beyond a tie between regions, so such hit rates can be too high.
- A starved etcd still needs half a minute to recover beside [gateways with dozens of areas](bugs/areas-flood-etcd-with-handshakes.md).
- Zones that stall on helper threads also block their callers.
- `border_disagreement_sigma` moves by up to 0.6 when the readings change in their last bits. It feeds no flag.
- A contradicted drop at the root shifts every border bus of both halves of the network.
- The calibration's proposals may confuse feeders whose head line takes another's ID, as the alarms did.
- A bus with one backfed phase has no loadings in a study. `gridse power-flow` converges to another solution on transmission cases whose generators hold their voltage; the import warns.
- A wrong switch state near an area's border once left 124 buses 0.008 pu off, and once two buses 1.017 pu, also in one area and in f6a69a79.
- Two of 20,000 simulator seeds of the recovered work, 90000042 and 90010157, exceeded the limit on the wait, within the deadline. So did 600156 with `--areas`, at the partition of a coordinator during a switching storm.
