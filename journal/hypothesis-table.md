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
| The checker's limit on a widened sigma | Needs no rejected reading, and allows a shift of 0.02 pu in a feeder with a tie | A hypothesis can be probable without a rejection. This is looser than before |
