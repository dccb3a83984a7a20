# An independent review of the estimator per phase, and of the new hypotheses

All checks ran the `gridse` executable, with its power flow as the truth. A value is *misleading* if it is 5 σ and 0.005 pu off outside a suspect zone.

## Feeders without an event

Eight OpenDSS circuits: four-wire, three-wire delta, open-delta regulators, center taps to ground and between phases, a closed tie in three phases and in one, and two sources.
Each ran with two zone sizes and eight sets of readings: exact, without phasors, noisy, 30 to 40% of the values missing, voltmeters only at the head, none, only on phase a, and no load meters.
None of the 128 runs crashed, lacked a sigma, rejected a reading, was suspect or was 4 σ off.

- Three delta feeders with only two voltages between phases were right, as `inferred`.
- A batch of eight reported states of six single-pole switches had no misleading value. One state, with the phases of a section supplied from different feeders, was 43% suspect without a fault.
- Voltages of 0, below 0, 1e300, in kV, between phases, and angles in degrees were rejected. A wrong shape and a sigma of 0 are refused by name.
- `["inf", 7200, 7200]` is refused with "got an array of length 3", which does not name the wrong entry.
- With exact readings, flow sensors on coils between phases were a `sensor_fault` with probability 1 (K37). The values were right.
- The manual gave an `open_branch` a `phase`. The output has none, and the manual now says so.

## Which unreported events do the readings show?

The [first counts](per-phase-estimator.md#unreported-events) include events that no sensor shows. Here a misleading case is classified by the voltmeters that the estimate misses by 3 σ, and by the meters beyond the event.
Each row has 16 cases (seeds 101 to 108 of the IEEE 123-bus feeder and a small preset) with a tenth of the voltmeters, before the fixes.

| Event | Misleading | Undecidable | Shown by the readings |
|---|---|---|---|
| Wrong tap | 3 | 3: no voltmeter beyond it | 0 |
| Bad joint | 12 | 10: the same | 2: a rejected voltmeter widened only its own phase |
| Opening | 5 | 3: one or two loads that read 0, as in the balanced mode | 2: the evidence was divided among three wires |
| Open phase | 3 | 2: one or two loads | 1: it distorted other feeders |
| Lateral on another phase | 4 | Not classified | Each listed sensor faults instead (K32) |

In 40 seeds of the preset, 5 open phases left 98 to 221 misleading values each, up to 0.11 pu off, against dozens of voltmeters.

## Fixes

Each applies only per phase. The counts are of the seeds of `test_phase_errors.py`'s generators, with a tenth of the voltmeters.

| Cause | Fix | Its own gain |
|---|---|---|
| An opening of three wires paid its prior odds three times | Their likelihood ratios multiply, at one prior | 5 to 1 of 30 openings |
| A rejected voltage shifted only its own phase | It shifts the unconfirmed phases of the same buses, if below 0.15 pu | Of 30 joints, 5 had a rejection and misled. 3 remain, with 43 values instead of 68 (K34) |
| An open conductor distorts its substation. Most feeders were then suspect, so `instrument` was learned as up to 0.05, and the rest looked right | A feeder whose linearization fails discounts 16 suspect ones | 5 to 1 of those 40 seeds, and 4 to 1 of 108 others (K36) |

On four field cases at `--scale 0.1`, the suspect share, the coverage and the mean sigma did not change. Their suspect shares were 4.5, 0.9, 7.6 and 0%; the last two are sparse.
The last had 7 misleading values in three snapshots, before and after. That was not diagnosed.

## What failed

| Attempt | Result |
|---|---|
| For the distorted feeders: let an outvoted voltmeter shift a foreign root, and override the busbar's confirmation | No value changed. Fixing the tolerances in the file removed 4 of the 5 cases, which showed the cause |
| For K37: omit the flow at a coil's second conductor from the table | 2 certain faults became 0 at open-delta regulators, and 6 became 3 at center taps. It was not kept |

## What remains

- K33 was the most frequent, with 8 of 30 open phases. It is [fixed](bugs/backfed-conductor-not-suspect.md).
- K34 [remains](bugs/joint-in-all-wires.md) in 4 of 60 joints, instead of 9.
- K37: the table's trees give a wire one conductor at each end, but a coil between phases carries its current in two. Omitting all flows of such coils would also omit those on the delta side of every transformer. That was not tried.
- K32 was not examined further.
- K35: 9 of 30 openings in rings of two feeders misled. Most flagged ones named a `phase_label`, with probability 1.
- K36 needs the coordinator to discount the factor of a feeder whose linearization fails. Until then, one open conductor can also make a whole substation suspect.

## The balanced mode

`score_events.py` on seeds 842004 to 844883, 960 scenarios for each metering, against the build before these mechanisms:

| Scenarios | Dense | Sparse | SCADA |
|---|---|---|---|
| Misleading | 7 to 8 | 24 to 18 | 113 to 104 |
| False flag | 16 to 16 | 17 to 12 | 17 to 17 |
| Named | 634 to 646 | 428 to 439 | 225 to 247 |

Only seeds 843750 (a joint) and 843842 (an outage) became misleading. They were not diagnosed. So the bounds that skip hypotheses lose little, if anything; they were not compared in isolation.

No value was 6 σ and 0.005 pu off outside a suspect zone in these random cases:

- 120 feeders with one voltmeter, whose gain was 0.7 to 1.3, from the first or the last snapshot on.
- 60 unmeasured lines between two sources that were up to 0.2 rad apart.
- 60 outages in a line of 40 buses in zones of 3, with one voltmeter beyond the opening.

## Changed tests

| Commit | Test | Verdict |
|---|---|---|
| 14c24422 | Shunts, feeder pairs, idle ties, outages | Stricter |
| 1511266a | Import and power flow | No assertion was removed |
| 75039bae | Tied substations, combined events | Stricter |
| 75039bae | A lone meter behind a tap | 4 to 6 σ became 2.5 to 4.5 σ: stricter on coverage, looser on width |
| 75039bae | `test_rejected_load_falls_back_to_its_prior` | Weaker: it got a second voltmeter, so the case with one is untested |
| 75039bae | `weight_comparison.py` | Looser: a voltage's listed mean may shift by 4 times the root of its added variance, and is not recomputed |
| 2c028dde | Area size | Stricter |
| 2c028dde | Four expected failures that became limits | Each asserts less than its old goal. A dense mesh's sigma ratio may be 2.5 instead of 1.1. Nothing bounds the calibrated RMS error of seeds 18 and 23. The high meter and the idle tie now assert the result that used to fail |
