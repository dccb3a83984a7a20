# One table of hypotheses

All readings here are simulated, and all classifications are model-labelled.

## The problem

Release 0.3.0 kept one explanation: every doubt became the variance of one row. Wrong switch states were sought afterwards, by rules that saw one feeder and only
the residuals that its rejections had left. The event scorer (two substations, four feeders, one unreported event; 1,800 seeds from 0) showed it, in % for dense / sparse / SCADA metering:

| 0.3.0 | Misleading | Transfers, misleading | False flags | Named |
|---|---|---|---|---|
| | 5.8 / 7.7 / 17.7 | 40 / 28 / 42 | 9.7 / 3.8 / 2.8 | 62 / 27 / 18 |

A centralized prototype with dense matrices had shown that marginal likelihoods fix this. How to distribute them was only reasoning.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Low-rank updates on the estimator's own factorization | The lateral smoother solves no further right sides, and gives no covariances between rows. Its weights already hold the rejections that a topology should explain |
| A bus admittance form with 4 by 4 blocks | A precise flow sensor on a short line has a weight of 1e16 beside voltage weights of 1e5 |
| An open tie's current and voltages as border variables | Every open tie would fill the coordinators' matrices in every sweep, and the far side would still have rejected its head sensor before anyone could use it |
| Sending each feeder's trunk up | The root's work would grow with the network, and be serial |
| **A second, linear model per feeder, and modes per tie** | It repeats the rows' conversion, and costs time |

The branch flow form, in |V|² / 2, the angle and powers, is what makes one linearization enough. Readings of powers and magnitudes are exactly linear in it, and rotations are additive.
So no topology is solved again, unlike in the prototype. Every hypothesis borders the same symmetric system by one to four rows, whether it frees an injection, adds an
observation or removes one. One LDL' routine scores all of them.

A mode is a feeder's posterior at one tie under one hypothesis, with its own best anomalies: five variables and a log evidence. The coordinator needs no solver: it joins two modes with at most six
scalar observations. It takes the heads' voltages from the estimate, with a floor on their sigmas and a heavy tail. A group passes an unmatched side up with its head's angle relative to one of its border buses.

## What each step gained

Development samples of 20 seeds per cell, so single cells move by 5 points per case.

| Step | Effect |
|---|---|
| The table beside all old rules | Misleading transfers 0 / 15 / 15. Named 86 / 54 / 31 at the first run |
| A substation observes the estimate of its busbar | Its table cannot see the feeders' voltmeters, so it doubted every tap: false flags for taps 25 → 0% (dense) |
| Shifts of hypotheses below even odds count | Misleading joints 10 → 0% (dense) on those seeds; 20% on the next |
| A heavy tail on the voltage at a supplying tie | Fixed a transfer with a second, faulty voltmeter. A feeder cannot tell which of two is wrong before it knows its head |
| One common factor on all losses | 52 suspect zones on noise-free public networks → 0. A zone without a voltmeter is linearized at 1 pu, and the error of its losses passed for the outage of an unloaded line |
| The coordinator widens the busbar and its neighbors by 0.015 / 4.5 pu | Misleading dense transfers 20 → 0% on ten seeds. Both were on a third feeder |

## Wrong guesses

- *The pair's own posterior gives the shift of the busbar.* It is pulled to the estimate that it should correct, and a cut feeder knows nothing about its head. Hence the constant.
- *Sigma is the plain second moment.* A lone voltmeter behind a tap then had 0.049 pu, against the limit of 0.05 at which a value is withheld. The cap at 1/4.5 of the shift keeps both states inside the error bars.
- *An outage should be suspect from a probability of 0.05, as before.* Summed over the branches of a chain, that flagged three idle loads and zero voltmeters beside small live loads. It is 0.2 like the others.
- *Learned fault probabilities can serve as odds.* After a few clean snapshots they are 1e-5, below a switch's odds. They have a floor.
- *The calibration can use the table.* It fixes values with pseudo readings, which the table ignores, and then listed no tap. Its estimates skip the table.

## Indistinguishable states

| One state | The other |
|---|---|
| A tap three steps off before one voltmeter | That voltmeter reads 7% low |
| An outage behind one ammeter | An unmetered generator balances the loads behind it |
| An outage of buses without a sensor | Their loads are small |
| A joint in the last line of a village | Noise of 3 σ, or a gain error, in its last voltmeter |

`rejected_states` therefore names no tap on one voltmeter, although the priors favor the tap by about 10 to 1. That alone costs about 6 points of the named share under sparse metering. `causes` lists both.

## Replaced tests

| Test | Now | Reason |
|---|---|---|
| `test_undervoltage_of_a_lone_meter_behind_an_unreported_tap_is_significant` | `..._lists_both_causes`: the value follows the sensor, the other state is 4 to 6 σ away, and both causes are listed | It contradicted the expected failure just above it, whose readings are of the same kind |
| `test_unmetered_generator_that_balances_a_section_is_no_outage` | `..._is_no_certain_outage`: the probability is below 0.95 | Another test demands a flag for the same readings |
| `test_small_section_is_suspect_only_if_its_energization_is_wrong` | Also requires the right branch to be named in two cases | It required no name |
| `random_networks.py`, exact model | An estimate that lists a cause is compared with its listed weights, and a listed closure allows the shift of 0.02 pu. All others keep the 10% about the reference's sigma | The reference is given the switch states. In seeds 17 and 59 the table gives a tie's closure a probability of 0.38 and 0.51, and the error bars cover it |
| The checker's limit on a widened sigma | Needs no rejected reading, and allows a shift of 0.02 pu in a feeder with a tie that has a rejection or fewer than four voltage readings | A hypothesis can be probable without a rejection. This is looser than before |

## Meshes

The scorer has at most one closed tie, and hid a serious error. On the preset with dense or urban meshing, closures had probabilities up to 0.7 in flawless snapshots. Through the shift of the busbars that made
24 to 34% of the buses suspect, which stopped the calibration; its test found it. A feeder's other closed ties have flat priors on the way up. They take the power of the tested tie without any drop,
so the loop's Jacobian, which assumes the radial path, overrated the closure.

| Change | Suspect buses: dense (1,600 buses, 12 snapshots), urban (8,000, 3) |
|---|---|
| None | 544 or more in 9 snapshots; about 1,890 in each |
| A closure's evidence is at most that with a prior on its power, and busbars shift only from a probability of 0.8 | 620 in one snapshot; 0 |
| No transfer opens a branch above another closed tie | 0; 0 |

Applied to every closure, the limit cut the named ones under sparse metering from 60 to 40% of 20. So it applies only where a side's power is free.

Covering shifts at 4.5 σ from a probability of 0.01, in place of 0.05, halved the misleading SCADA transfers (4 → 2 of 20) and dense joints (2 → 1).

`random_networks.py` then found a sigma nine times the reference's in a flawless snapshot (seed 98): openings of an unmetered loop, each at a probability of 6e-4, with a shift of 0.04 pu.
Other topologies now widen nothing until their probabilities add up to 0.05, from which a cause is listed. With that, 3,600 fresh seeds from 700,000 gave 0.5 / 3.0 / 11.9% misleading, 2 / 1 / 12% of the transfers,
2.1 / 2.0 / 1.8% false flags and 89.2 / 59.0 / 30.0% named. The table below has other seeds and is from before that change, so they do not isolate its cost.

## Result

3,600 fresh seeds from 500,000, with the new load prior and frozen values left out, in % for dense / sparse / SCADA:

| | Measured | Target |
|---|---|---|
| Misleading | 0.7 / 2.8 / 11.3 | 1 / 3 / 13 |
| Misleading transfers | 0 / 1 / **9** | 3 / 3 / 8 |
| False flags | 2.0 / 1.9 / 2.3 | 2.5 |
| Named by a suspect zone or a rejection | 88.1 / **58.7** / 29.2 | 88 / 65 / 28 |
| Named, with `causes` above 0.5 too | 91.8 / 69.4 / 33.8 | |

`events.py` from seed 1 has 0 of 1,500 misleading scenarios, against 2. `switch_states.py --late` under field conditions marks 81 of 84, against 105 of 115, and under clean ones 83 of 85, against 114 of 116. Without `--late` both mark 38 of 38, against 53 of 54 and 53 of 53. Wider error bars leave fewer zones inaccurate.

## Two later gains across feeders

| Change | 1,800 seeds from 0, before and after |
|---|---|
| A feeder's load level is a sixth variable of a mode. The levels of two neighbors differ by 0.2, or with odds of 0.02 by 1 | Misleading SCADA transfers 14 → 4% of 50; named 56 → 72% |
| If a closed tie's current has a cluster of contradictions, each opening of its loop has prior odds of 1. The heads' estimates, which the modes are tested against, were bent to fit that loop | Opened loops named under sparse metering 60 → 78% of 50; misleading 6 → 2% |

Both were measured in one run. The second affects no open tie; the first may have a share in the loops' gain.

On 3,600 fresh seeds from 900,000, with the [outages across feeders](outage-hypotheses.md) and the [faster table](hypothesis-table-speed.md):

| % for dense / sparse / SCADA | Measured | Target |
|---|---|---|
| Misleading | 0.5 / 2.4 / 11.9 | 1 / 3 / 13 |
| Misleading transfers | 1 / 0 / 7 | 3 / 3 / 8 |
| False flags | 1.5 / 1.8 / **2.9** | 2.5 |
| Named | 91.0 / **60.8** / 32.2 | 88 / 65 / 28 |

On the same SCADA seeds the earlier code had 13% of misleading transfers and 2.6% of false flags. The five new flags in 1,200 scenarios are the price of the shared level: all loads of one feeder changed by a factor of about 2, which passed for a transfer.

## The older rules

Each was switched off in turn, against 866 estimator tests, `events.py` (1,500 scenarios), `switch_states.py --late` under field conditions (81 of 84) and the scorer (1,800 seeds). The benchmarks ran on groups of rules, as named.

| Rule | Without it | Decision |
|---|---|---|
| Outages of energized sections | See [outage-hypotheses.md](outage-hypotheses.md) | Deleted |
| A majority of rejected voltages in a zone | No test fails, and neither benchmark changes | Deleted |
| The same in a subtree | Neither benchmark changes, and false flags for dense joints fall from 16 to 8%. It was deleted, and restored after a test outside those 866 failed: five agreeing meters were rejected without a flag. The joint was named and its 0.022 pu were covered at 4.4 σ, but a value that is known to be wrong deserves the flag | Kept |
| Clusters of rejected flows in a feeder | No test fails. `switch_states.py` marks 80 of 84 | Kept, as the one fallback |
| Clusters at borders | 4 tests fail. The coordinators' scores also use them for loops that the estimate has bent | Kept |
| `rejected_states` | 4 tests of the calibration fail, whose fits skip the table. Named taps fall from 86 / 24 to 56 / 0% (dense / sparse) | Kept |
| `alternatives` | 1 test fails. Misleading joints rise from 4 / 2 to 8 / 10%: the table gives a joint before one voltmeter less than 0.01 | Kept |
| `metered_overloads` | 12 tests fail. The table has no shifts of currents | Kept |
| `metered_currents` | No test failed, and no benchmark changes. But only it makes one meter's loading significant above an alarm limit below the rating, which now has a test | Kept |

The scorer's rows for `rejected_states` and `alternatives` are from one run without both, and without the voltage majorities.

## Cost

At 40,000 buses under field conditions, on one thread, `solve_ms` is about four times that of 0.3.0: 850 to 2,600 against 230 to 730 ms in three alternating runs. The host was overloaded, and that includes the new
load prior. The whole command took 7.2 s of user time against 3.4 s. The estimate had been 10 to 30%. Before candidates were screened, 35% of all samples were in their scores.

On an idle machine, alternately, the median `solve_ms` of nine field snapshots was 129, 120 and 140 ms for 4c5426b6, and 345, 361 and 377 ms for 0aae1c58: 2.8 times as long.

[A later entry](hypothesis-table-speed.md) removes most of that.

## What remains

- The table has its own constants for the loads' prior wherever the estimate has a load factor.
- The named share under sparse metering. Of the misses in 450 scenarios, 38 are taps and 49 joints, nearly all before one voltmeter. Naming a tap from a probability of 0.8 would gain 13, and name a wrong tap for about 6 joints and 2 faulty voltmeters.
- Its findings change no weight. A certain shunt, joint or flow fault that the estimator has not rejected is only listed.
- `causes` is stored, but has no HTTP table.
