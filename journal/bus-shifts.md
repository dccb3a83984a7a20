# Covering what a joint or a wrong tie does to other feeders

All readings are simulated, with the generators of `test_phase_errors.py`. A case *misleads* if a magnitude is 5 σ and 0.005 pu off outside a suspect zone. *Few* keeps a tenth of the voltmeters.
An event is *visible* if it changes the voltmeters by a χ² above 9, with 0.003 pu added to their sigmas. That overrates the evidence, since it takes the voltage level as known.

## Problem

The estimate has no row for a joint. If the voltmeters behind one are not rejected, they pull the busbar, and through a closed tie the next substation (K77). One seed had shown that.
Of 400 further joints with few voltmeters, 106 misled, and 34 of those were visible. They were of three kinds: that pull (7), a joint that reads like a wrong tap, and a named joint whose error bars were too narrow in one phase.

## Designs for the pull

| Design | Verdict |
|---|---|
| The factor carries the shift of its head under each probable hypothesis, as first planned | Not built. A joint near the head is invisible on the way up, since the head's level is free then, and that joint pulls most |
| A second right side through all levels | Not built. It is exact, but needs the eliminations' orthogonal factors, which are not kept |
| Weakening the head's drop | Not built. It changes values, and the weights that another solver checks |
| **The coordinator reads the χ² of the drops between its children** | Removing a row moves no variable by more than √χ² of its standard deviations. That needs no message and no second solve |

## Each change, in this order

| Change | Its own gain |
|---|---|
| Shifts from contradicted drops | Visible joints 34 to 29; pulls 7 to 2. Rings with all voltmeters 18 to 17 of 200 |
| A feeder with a probable joint is no evidence for the tolerances. One had raised `instrument` to 0.0075, and was then absorbed | Pulls 2 to 1 |
| Together: a joint on the path to a closed tie shifts both heads; a tie with a probable opening is not consistent; heads shift from a probability of 0.5; a joint above a doubted tap | Rings 17 to 1. Visible joints 28 to 25, and no pull |
| All phases cover a joint's largest shift, as they do for a moved lateral | Visible joints 25 to 9 |
| A tap counts as doubted by its estimated error, not by its probability, which the weakened row had lost | 9 to 6 |
| An outage is covered in both coils of a delta winding | The one open phase of 200 that was 0.46 pu off |
| An opening reverses the drop between it and the tie | One of 1,800 balanced events, and one more false flag |
| A bus shift adds to 2 σ of the bus's own error | Three of 2,500 combined events, while the busbar rule below was in place |

The price is width during such an event: the mean σ with a joint rose from 0.0016 to 0.0021 pu. Without an event it went from 0.00062 to 0.00063 pu.

## False flags per phase

| Cause | Change | Suspect share of the whole preset, seeds 901 / 903 |
|---|---|---|
| Before | | 3.1 / 4.8% |
| A cluster widened a substation's feeders, but not their shared buses, whose zones became suspect | The coordinator widens those | 1.6 / 4.1% |
| A substation's table is 0.005 pu from the estimate at a tie of the transmission grid | Below 0.008 pu that only widens | 1.6 / 4.0% |
| A zone had ruled out a gross fault of a flow that read 0.6 times its value, so no coordinator tested it | A flow goes up if its fault odds have doubled | 1.6 / 1.4% |

## What failed

| Attempt | Result |
|---|---|
| The coordinator widens a busbar whose only voltmeter is rejected, in place of the flag (e5d4d643, removed in c8d913ad) | False flags with SCADA metering fell from 3.5 to 2.3%. But `events.py` then had 2 misleading cases in 3,000, against 0 in 5,500 before. Each was a wrong tap with an unseen joint below it, which the flag had happened to cover |
| A cluster shifts all border buses of both children | It crossed the ties, and doubled the mean σ of the whole preset |
| Shifting a whole feeder, or across a transformer | It reached the transmission grid, and false flags rose to 7.0 and 4.7%. A shift now moves only its subtree |
| Deleting the shifts that a tied feeder takes from its own table | Rings with few voltmeters 53 to 58 |

## Older rules that stay

Four were switched off together: the 0.015 pu of a contradicted substation's feeders, the flag of a feeder that rests on such a substation, the lost dispute, and the open parallel branch.
1,000 combined events and 1,800 single ones were no worse. But the second and the third are each needed by `test_feeders_that_rest_on_a_contradicted_substation_are_not_confident`,
and without the other two, one more ring and one more open phase of 200 misled. None was deleted.

## What remains

| Gap | Why no fix was found |
|---|---|
| Events that no sensor shows (K110): about 70 of the 400 joints, and most of the rings with few voltmeters | Nothing in the snapshot differs from a flawless one. Error bars that cover every joint and outage would be the same with and without an event, and as wide as the event |
| A deep sag at a lone voltmeter that reads normal (K111) | The same. Tripling that σ instead of doubling it would cover 0.2 pu, but give every network with one voltmeter a σ of 0.033 pu, and a deeper sag would remain |
| Per phase, sparse, seed 904 | Seven values are 5 to 6 σ off, and none more. One tap step is 5.8 σ of the prior of a tap that nothing measures, so this fits K110 |
| The cause is named in only 60% of the sparse events | A wrong tap or a joint before one voltmeter is listed among the causes, at about 0.5 to 0.9, but is no rejected state. Lowering that threshold would call a faulty sensor a wrong tap |

Both rows had been listed as limits. Their output is not true of both states, so they are wrong answers.

## A check of the faster hypotheses

The changes in [repeated-fits.md](repeated-fits.md) were compared with f6a69a79 in a separate review. Values, sigmas and flags were equal on 720 balanced events, 240 events per phase, and two sparse meshes with switching.

## Final figures

At 4387424b, on seeds that were not used above.

A separate scorer has its own power flow, and two substations with four random feeders under field conditions. Each of 3,600 scenarios has five normal snapshots and three after one of twelve kinds of event. Here *misleading* is over 6 σ and 0.005 pu.

| %, dense / sparse / SCADA metering | Result | Goal |
|---|---|---|
| Misleading | 0.5 / 1.1 / 10.6 | 1 / 3 / 13 |
| Misleading transfers, of 100 each | 0 / 0 / 8 | 3 / 3 / 8 |
| False flags | 1.3 / 2.2 / **3.2** | 2.5 each |
| Cause named | 89.9 / **61.9** / 32.7 | 88 / 65 / 28 |
| Missed overloads; false ones | 0 / 0 / 0; 0.1 / 0 / 0.3 | |

| Of 200 events per phase | Over 5 σ | Over 6 σ | Over 5 σ and visible |
|---|---|---|---|
| Joint, all voltmeters / few | 3 / 32 | 1 / 31 | 3 / 1 |
| Opened ring, all / few | 2 / 39 | 1 / 26 | 2 / 20 |
| Open phase, few | 3 | 2 | 1 |

So a few events that the voltmeters do show still mislead, most of them rings with two or three voltmeters. In the three that were examined, the evidence was weak or the learned tolerances had absorbed it.

| 40,000 buses, field conditions, two seeds | RMS error, 1e-4 pu: 0.3.0 / now / in four areas | Coverage, % | Suspect, % |
|---|---|---|---|
| Normal meshing | 6.60 / 6.60 / 6.60 | 94.7 / 95.0 / 95.0 | 0.9 / 0.9 / 0.9 |
| Dense | 6.44 / 6.42 / 6.42 | 93.7 / 94.7 / 94.7 | 1.7 / 0.5 / 0.5 |
| Urban | 6.51 / 6.50 / 6.50 | 93.5 / 93.6 / 93.6 | 0.9 / 1.0 / 0.8 |

Per phase, the whole preset was 2.6, 1.5, 0.3, 0.5, 0.04 and 1.2% suspect on seeds 8301 to 8306. An only voltmeter that reads 1 pu hides a sag of 0.10, 0.13, 0.15 and 0.20 pu by 4.5, 5.9, 6.8 and 9.0 σ.

Two results of these runs are worse than expected, and f6a69a79 has both:

- Under `harsh`, seed 3100 learns `ratio` = 0 beside `impedance` = 0.12, and has 28 to 48 misleading values per snapshot (K112). Release 0.3.0 has none there, and a largest error of 0.022 pu against 0.044. With `ratio` declared, none misleads. [That is fixed](bugs/held-noise-passes-for-exact-model.md).
- `unmetered_networks.py` exits with 1: SimBench with all specified powers too low is 4.7% suspect, against the benchmark's limit of 2%.
