# Unconfirmed alarms and unreported openings

## Problem

A lone sensor that doubles and a load that doubles read alike. Release 0.3.0 raised both as ordinary alarms for a meter, and neither for an ammeter or a voltmeter behind a tap.
Likewise three idle loads and an outage read alike in one snapshot.

## Whether an alarm rests on one sensor

| Option | Verdict |
|---|---|
| The result's list of competing causes | By reasoning: it says that a sensor may be faulty, but not which element depends on it |
| Remove each sensor in turn | By reasoning: hundreds of passes per alarm |
| Rank the sensors by their closeness to the element's value | By reasoning: one rule per kind of sensor |
| **Remove halves of the sensors, and follow each half that ends the violation** | Chosen: at most 64 passes, mostly of one feeder |

The first version raised a doubted violation only from a second estimate that trusts every unrefuted sensor. Like 0.3.0, it raised nothing for a rejected voltmeter behind four wrong tap steps or a bad joint: 30 of 42 violations
on a cluster. So a rejected reading that the published sigma still covers now counts by itself. No estimate has such a violation, so only that sensor can end it.

## Openings

A prototype scored every topology against the previous estimate plus a drift, and flagged 15% of the sudden load rises. The detector here asks only whether all sensors beyond a branch have fallen to zero together.
A rise cannot meet that, so it flags none by construction. The price is that an opening without a sensor beyond it is missed, which the prototype often named.
Readings are loaded only for a feeder in which a current has fallen by 30%.

## Results

From `test_alarm_events.py`, one seed each. Release 0.3.0 has only confirmed alarms.

| Substations | 0.3.0 | Now: raised | Confirmed |
|---|---|---|---|
| 36 true overloads | 35 | 36 | 23 |
| 36 gain errors of a flow sensor or meter | 14 | 18 | 0 |
| 18 gain errors of a voltmeter | 0 | 12 | 0 |
| 18 openings: dense, sparse, SCADA | 0 | 6, 5, 4 | |
| 18 each of load rises, drops, single stops and head sensors that read 0: openings | | 0 | |

The 12 alarms of faulty voltmeters are the price of 10 more true ones behind taps and joints. A black-box test found that one load below two sensors passed for an opening; it now takes two appliances.
Removing a network's only voltmeter withholds every loading, which at first named it as the cause of overloads.

## What remains

- A section whose sensors miss the one estimate between running and zero raises no opening. [Fixed](bugs/opening-after-gap.md).
- How many unconfirmed alarms the faulty voltmeters of a large network raise is not measured.
