# Can the output cover events that no sensor shows? (K110, K111, K280)

All figures are of a separate scorer's simulated feeders with only the substations' sensors, 1,200 scenarios. *Misleading* is over 6 σ and 0.005 pu off without a suspect zone.

## From one snapshot

The readings with and without the event are equally probable, so the estimate is the same. To be true of both, it needs this width on every flawless network:

| Event | Misleading, of 100 | Factor on σ that covers the median case, and the worst |
|---|---|---|
| Outage | 77 | 63, 71 |
| Wrong tap of a transformer without a voltmeter | 21 | 1.4, 1.6 |
| Joint in a 400 V grid | 24 | 1.6, 4.4 |
| K111: a sag to 0.82 pu that the only voltmeter's gain hides | | 1.4, and more for any deeper sag |

Only the tap is within reach, and it would widen the error bars of every unmeasured 400 V grid by 60%. That was rejected, since nothing is wrong at nearly all of them.

K111 has no help from earlier snapshots either. If the gain and the sag begin together, no reading ever changes. If the gain comes first, the sag reads like the sensor's repair. The estimate lists that voltmeter as unchecked.

## From earlier readings

An outage is a step of the head's flow. A prototype outside the estimator compared each head reading with its predecessor:

| Fall, in σ of the difference | Misleading outages found | Flawless snapshots flagged | Steps of one load flagged |
|---|---|---|---|
| 3 | 77% | 2.8% | 35% |
| 4 | 75% | 0.2% | 25% |
| 6 | 73% | 0 | 15% |
| 10 | 68% | 0 | 7% |

So a threshold of 6 σ would take the misleading share with such metering from about 10% to 6%. The flagged load steps are real doubt: a customer that stops reads like the outage of its spur.
But these loads drift by only 2% per snapshot and have no solar plants, so real feeders would be flagged more often.

## Steps as an input

A step is now part of a reading ([rules](../docs/readings.md#steps)). Only the first option was built; the others were rejected by reasoning.

| Where the history is | Verdict |
|---|---|
| **In the gateways, like the verdicts on frozen values** | Chosen. Slices record the step, so twins and audits need no history. The exchange, the keys in etcd, backups and the inheritance by a new model exist already |
| In a topology version, like kept causes | It needs a published estimate to begin and to end, and each step of the network would be a permanent version |
| In the workers | Twins and moved feeders would need each other's histories |

| Question | Answer |
|---|---|
| A flag, or error bars? | Error bars. A customer that stops, ripple control and an unreported transfer give the same step, and a flag would hold the feeder's alarms. So no step changes a probability, a value or a flag |
| Which buses? | The subtrees whose share of the specified powers fits the size. A reading records one size, so after a second fall or a partial return it is only an upper bound |
| Reported switching | A step has a digest of its feeder's counts of supplied buses, closed branches and connected appliances. A slice is cut per plan, and omits a step with another digest. So a late report removes it from the snapshot that it applies to, and a renumbering or a tap does not |
| Clouds | The threshold follows the sensor's own changes. The first cloud after calm weather exceeds it, but moves no reactive power |
| Generators (K280) | Only a stop counts, or every cloud would write a verdict per rooftop |

On 3,600 seeds that were not used before, in % of the scenarios with dense, sparse and only the substations' sensors:

| | Before | After |
|---|---|---|
| Outages that mislead | 0, 8, 82 | 0, 1, 22 |
| All events that mislead | 0.1, 0.9, 11.4 | 0.1, 0.3, 6.2 |
| False flags | 1.5, 1.8, 2.8 | The same |

The aim of 5% is missed: taps and joints alone give about 4. On other seeds, 37 of the 41 outages that remained with only the substations' sensors had lost under 90 kW, at a noise of 21 kW in a difference.
There, 1 of 1,080 flawless snapshots got an outage's error bars. With only the substations' sensors, so did some supplied buses after a third of the steps of one load, and after 80% of the unreported closures of a tie.
These three figures are of the first threshold, below.

A threshold of 1.5 times the largest recent change was tried first. Under white noise a false step then starts from an outlier, to which the flow rarely returns, so 0.5% of the readings had one. With 2 it is under 0.05%.

**Cost.** A reading keeps its 40 bytes. A gateway keeps 80 bytes per flow or generator sensor, and writes to etcd when a step begins, changes or ends. A pass scans its readings once more. `FeederInputs` has format 4. The time was not measured.

**What remains.**

- An outage below the threshold, or while no gateway has three earlier changes. Averages before and after the step would find a few more.
- Growth of the other loads by two thirds of the step reads like the load's return. Any reported switching in the feeder ends a step too.
- A flow with a loop or another feeder beyond it, as in all but the last part of a split feeder: a switching there would not change its digest.
- A bus that the substation shares keeps its sigma. That shows only if the head opens, and its reading is then missing.
- An exported case lacks the steps. The promise checker accepts an outage's error bars in a feeder for which `/inputs` lists one. It checks the size of a balanced power's step against the frames, but not the fit.

**Tests.** `test_flow_steps.py`, `test_outage_of_all_generators_is_covered`, `StepDetectorTest` and `FlowStepsTest`.

## Review of the steps

An independent tester simulated a tree of 41 buses with one head sensor, for 600 snapshots and three seeds each. No bus ever lost its supply.

| Trace | Snapshots with an outage's error bars | Buses, at most | Longest run |
|---|---|---|---|
| Drifting loads; clouds over solar plants, with and without meters or reactive power | 0% | 0 | 0 |
| Appliances that switch at random | 0, 15 and 0% | 37 | 42 |
| One plant of 15% of the load, which switches every 200 snapshots on average | 40, 50 and 63% | 32 | 371 |

The last row is K632. In clusters, undervoltage alarms began and cleared as without steps, but no trial had a violation at widened buses alone that the earlier executable found.
A step outlasted a restart of both gateways and a restore, and every audit confirmed it. K630 and K631 are what did not hold.
