# A study's state and error bars

## Problem

A study was right only with every load metered. It rebuilt its start from the published flows, which omit all that rests on priors, and it repeated the estimate's sigma, whatever the change.

## The state

| Option | Result |
|---|---|
| Recompute the estimate, as an audit does, and keep its unknowns | Not built. It costs about 0.5 s at 40,000 buses, and fails for estimates of another release |
| Store each appliance's power | Not built. It changes the format, and enlarges every estimate for a rare request |
| Read the stored currents, without the rule that withholds them | Chosen. A result already has the correction of every branch's current, and per phase every wire's current and leg's power |

Only the division of a balanced bus's power among its appliances is not stored. It is the conditional mean under the estimator's priors, with the load and generation levels of each feeder fitted to its injections.

## The error bars

| Option | Result |
|---|---|
| The estimator's covariance | Not built. It is never formed beyond single zones, and only variances are stored |
| Match samples to each branch's stored sigma along a tree | Rejected on paper. Limiting a subtree's variance by a posterior one counts a measurement twice, and meshes have no tree |
| Regress the error after the change on the one before, and scale by the estimated sigma | Rejected on paper. With a voltmeter at a feeder's end, it claims that the voltage stays known once the loads before it are switched off |
| Add the sampled change of the error to the estimated sigma, with their sampled covariance | Chosen. An empty change keeps the estimate's sigma, and ignoring the voltmeters in the samples errs toward width |

The samples are 32 signs per error, each solved with two iterations on the existing factorization. Measured flows cut the circuit into groups, whose total errors are reduced to those of the flows.
What the samples lack of an estimated sigma, such as a lone voltmeter's fault, is treated as series voltages, so that it moves to the buses that a change transfers.

## Measurements

The true networks have loads at 0.4 to 1 times their specified powers, each with a deviation of 40%, and line impedances that are 5% off. The changes are openings, closings, transfers, taps, and disconnections of a third of the appliances.
Each figure is the share of the buses with a changed voltage whose true value is within 1.96 sigma, pooled over the changes. `tests/system/cluster/study_trials.py` generates them.

| Network | Seeds, and rounds of up to five changes | All loads metered | 30% | Only the substations |
|---|---|---|---|---|
| mv_oberrhein | 3, 8 | 99.9 to 100% | 100% | 99.5 to 100% |
| case533mt | 3, 8 | 100% | 100% | 100% |
| SimBench, 32,452 buses | 1, 3 | 95.8% | 99.4% | 100% |
| IEEE 123, per phase | 3, 8 | 98.0 to 100% | 99.2 to 100% | 100% |
| IEEE 8500, per phase | 1, 3 | 99.9% | 99.2% | 100% |
| European LV feeder, per phase | 1, 3 | 100% | 93.9% | 100% |

In the one case below 95%, the estimate itself covered 79%. The RMS error was 0.15 to 1.0 sigma, and within 0.2 of the estimate's except in that case and once on IEEE 123.
No voltage that truly passed a limit, and got worse by 0.005 pu, was missing from both lists of violations, unless its bus had no value.

A study at 40,000 buses takes 907 ms instead of 332 (medians of 10, on three cores of a busy machine).

## A wrong guess

The first run had errors of 10 sigma *upstream* of a regulator whose tap was changed. A branch's model error was kept as currents. In a regulator those are some 60 pu, and they cancel only at the old ratio.
They are now converted to voltage errors, and back with the new ratio.
