# Wrong states that no single reading proves

## Problem

A zone became suspect for one row with a χ² above 40, for a cluster of rejections, or for several zero voltages. `switch_states.py` missed 5 of 138
wrong switches under field conditions, two of them with errors of 1 pu. On VMs, two estimates with a late topology change had
[RMS errors of 0.005 and 0.02 pu](field-fault-runs.md) and no suspect zone. No output named an absorbed tap. `719bab1` addresses all three.

## Causes

| Kind | Evidence that was ignored |
|---|---|
| A 400 V grid of one or two buses is off | Its one voltage reading is zero. That was rejected, although nothing showed the grid to be energized |
| A 400 V grid is off or on while its meter stream is missing | Only the transformer's flow, which is in another stream. Flows did not count, and the priors absorbed a zero |
| A load transfer | Three to eight voltages are each 2 to 3 σ off in one direction. Their fault odds lower their weights, which hides them from the χ² of the branch |
| A tie is closed | One or two rejected flows, and a slope of the voltages toward the tie |

The first guess for the VM estimates was the first kind. It was wrong: with all streams, the old code marked all 52 late outages and restorations
in the first 110 events of generator seeds 1 and 2 at 40,000 buses. Without the feeder's meter stream it marked **none**, with RMS errors of 0.011 to 0.040 pu.
The new code marks 51; the other is a grid of five buses. So 0.02 pu is explained, by inference and not from the run's record.
An RMS error of 0.005 pu is one bus, and was not reproduced at that size.

The benchmark had never made a load transfer, because it changes one switch. `--late` reports each of the replayer's events one snapshot late.

## Design

Suspect means that the error bars cannot be trusted. So a hypothesis need not be the best explanation: odds of 0.05 suffice, and it then names no element.
Each row now keeps its leave-one-out error and variance. A hypothesis shifts the predictions to first order on the feeder's tree, and its likelihood is the
product over the rows, each of which may be faulty instead. That needs no further elimination. A transformer's row stands for all voltages behind it.

Marked cases under `field`, on 24 networks of 4,000 buses:

| | Seeds from 301 (development), before | After | Seeds from 1100, before | After |
|---|---|---|---|---|
| One switch | 133 of 138 | 137 | 139 of 141 | 140 |
| `--late` | 244 of 263 | 258 | 267 of 290 | 282 |
| Largest error in a missed case, pu | 1.05 | 0.010 | 1.04 | 0.014 |

On clean input `--late` gives 291 of 294, just below the benchmark's 99%. Most of what remains is transfers; in the two that were examined, 16 and 61 kW moved.

| Cost at 40,000 buses | Suspect buses under `field` | At severity 3 | Share of the estimator's CPU samples |
|---|---|---|---|
| The earlier findings | 0.11% | 1.08% | |
| Unconfirmed energization | 0.30% | 0.97% | 3% |
| Tie hypotheses | 0.07% | 0.34% | 4% |

The tie hypotheses also mark 0.01% of the buses on clean input. The first price comes from voltage sensors that fail to zero at an unloaded leaf. One snapshot cannot tell that from
an open switch, so only the zone is marked and not its feeder. Withholding the one bus instead was not built: it would turn every snapshot into a miss.

## What failed

- **A 4 σ test of a section's mean load against its feeder's, and only rejected zero flows.** That needed about 20 loads. With sparse metering, 17 snapshots of 261 with an error of 1 pu had an unmarked zone.
  The likelihood ratio of each reading against its prior leaves 4, and marked no healthy zone in 15 snapshots of 40,000 buses. The first version was replaced before it was committed.
- **That ratio for every load.** A load that is specified as 0 has a prior as wide as its cable, so its zero reading counted as an outage: 10 suspect zones in `noise_free.py`.
- **Confirming a voltage reading by its total variance** named no tap under `harsh`, where held readings carry their share of a common error. The variance of its prediction alone names 243 of 336.

## Naming taps

A tap's fault probability cannot decide what to name. It competes with "some observation is faulty", so its odds do not grow with the number of sensors that agree.
The rule is instead that the voltage readings on each side confirm each other without the tap. In 210 snapshots of 40,000 buses (all meshings, `harsh`, sparse, clean, severity 3) it named 3,359 states, none of them right in the model.

`rejected_states` is a resource of its own, because a further table in `sensors` would change the bytes of the responses for stored estimates.

## Stale or de-energized

The reference expected `deenergized` for a bus of a stale zone. The product is right: since 0.1.0 a stale zone reports no value, and 0 is a value that no reading has checked.

## Left

With sparse metering or under `harsh`, `--late` marks under half of its cases. That figure includes zones that are inaccurate for other reasons, and was not separated from them.

## A disputed flow that the other side confirms

Such a flow made its feeder suspect only if the other side saw the suspected error with a χ² above 80. Below that, neither a suspect zone nor a
rejected sensor reported the contradiction. The other side starts at fault odds of 2, so keeping the reading already takes evidence, and the threshold is deleted.

| | With the threshold | Without |
|---|---|---|
| `switch_states.py --conditions field --scale 0.02`, seeds 7001 to 7048 and 7101 to 7164: cases in which every inaccurate zone is suspect | 121 of 125 | 122 of 125 |
| `field_conditions.py --scale 0.2`, seeds 7001 to 7012: suspect share under `field` and `harsh` | 0.49%, 0.83% | The same |
| The same at scale 0.1, seeds 7101 to 7124, under `field` | 0.40% | The same |
