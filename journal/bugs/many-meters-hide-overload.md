# The meters' fault probabilities hid real overloads

**Found by** black-box testing, in three cases: 168% behind 12 or more meters with low specified powers; below 118% behind a few meters; and one meter, in a loop or at a feeder's head.

**Cause.** Each meter's variance includes its prior fault probability times the size of that fault. The [earlier limit](metered-overload-raises-no-alarm.md) omits one such term, and only in a radial branch.
Behind parallel transformers, the odds of a fault also rose at twice the rating of one of them.

**Fix.** `report/metered_overloads.cpp` solves the feeder a second time without those terms, if an overload is not significant and they are large enough to be the cause. The result only limits that current's sigma,
and only until the overload is 4.5 σ, so a faulty meter stays as near to the error bar as an alarm allows. The substation publishes a head branch, so its second solution goes up with the factor.
The limits of the odds use the sum of parallel branches.

| Significant, of 20 snapshots | 0.2.0 | Before | After |
|---|---|---|---|
| 2 meters, 108% | 10 | 0 | 17 |
| 2 meters, 114% | 20 | 9 | 20 |
| 6 meters, 114% | 19 | 12 | 19 |
| 24 meters specified at 25%, 168% | 20 | 0 | 20 |
| 40 meters without specified powers, 171% | 20 | 0 | 20 |
| 1 meter, parallel transformers, 157% or 202% | 0 | 0 | 20 |
| 1 meter, head branch, 117% to 147% | 0 | 0 | 20 |

| Option, not built | Why not |
|---|---|
| Omit the terms from the weights | The voltages behind a faulty meter would be wrong with narrow error bars |
| Extend the sum of injections to loops | The division of a flow has its own errors, which takes a solver |
| Replace that sum by the second solution | It applies from half of the rating, where most feeders would be solved twice |

**Cost.** A faulty meter that nothing contradicts raises a false alarm more often; its readings equal those of a real overload. A feeder with such an overload takes up to seven more eliminations of all its rows.
At 40,000 buses, the time of a snapshot changed by -14% to +12% in twelve pairs of runs on a loaded machine, and by -1% on average.
The voltages' figures in the field and event benchmarks are unchanged. In random feeders with 1 to 16 meters behind one or two transformers, against a power flow:

| | 0.2.0 | Before | After |
|---|---|---|---|
| 800 with good meters, often with a wrong state or an unmetered appliance: loadings over 110% that are not significant | 190 | 156 | 142 |
| Those over 6 σ off and not suspect | 12 | 12 | 12 |
| False overloads | 0 | 0 | 0 |
| 600 with one faulty meter each: over 6 σ off and not suspect | 58 | 77 | 83 |
| False overloads | 7 | 11 | 21 |

A first version also narrowed sigmas where the overload stayed insignificant. It had 15 instead of 12 in the second row.

**Left.** A tie, the head of a feeder with an unmeasured closed tie, and a branch whose meters are in another feeder keep the wide sigma.
From about three times the rating, the bus is withheld or the prior rejects the meter, as in 0.2.0. A meter with a tenfold gain at a loading of 30% or more gives the same reading, and no equipment carries that load for long.

**Test.** `test_metered_overload.py`, in which four expected failures now pass.
