# Outages as hypotheses across feeders

All readings here are simulated.

## The problem

Two mechanisms looked for an unreported outage: the table of hypotheses inside one feeder, and 380 lines of counting rules in `report/energization.cpp`. Three known issues were left between them.

| Symptom | Cause |
|---|---|
| With the utility's own zones, 1 of 8 snapshots missed an outage after a transfer | The dead section supplied a part of another feeder. The table had no hypothesis for a subtree with a border. The rule gave that border a symmetric prior of a quarter of its capacity, so the odds were near its threshold, and 2 σ of noise decided |
| An idle closed tie made its feeders suspect | The same rule. It could not tell a border that only takes power from one that can supply it |
| Three metered loads at zero were not suspect | Their outage has a probability of 0.03, and the threshold was 0.2. Error bars cover any other hypothesis from 0.01, but none can cover 0 pu |

## The design

Each side of a border current says whether the branch may be its only supply, how much its own readings favor its outage, and the odds of an outage above that branch.
A feeder adds a dependent neighbor's likelihood ratio to the subtree that supplies it. A dependent feeder takes the odds from above as the prior of its own outage.
A subtree with another supply needs two openings. The counting rules for energized sections are deleted; what remains of the file is for de-energized ones, which have no rows.

An outage makes its zones suspect from the probability at which error bars cover other hypotheses, 0.01, if a sensor in it reads zero. Such an outage is listed as a cause from 3e-4.

| Event scorer, 1,800 seeds, % for dense / sparse / SCADA | Misleading outages | False flags, all events |
|---|---|---|
| Before | 2 / 28 / 86 | 1.7 / 2.0 / 2.5 |
| Suspect from 0.01 without a zero reading too | 2 / 22 / 70 | 1.8 / 2.2 / 3.0 |
| **Only with a zero reading** | 2 / 22 / 86 | 1.7 / 1.7 / 2.3 |

Without that condition a low flow at the head is enough, and a light load gives that too.

A wrong guess: that the linear model scores an ammeter near zero rightly. It has no direction for that current and widens its variance, so a reading at 3 σ had a χ² of 0.9 under an outage. The hypothesis now carries the difference.
It also kept the charging of a head cable whose sensor reads zero. That cost the outage a factor of 400, and the old rule had hidden it: without the correction, 8 of 1,500 scenarios of `events.py` misled.
The calibration's fits skip the table, so during an outage they would list each zero sensor as faulty. A sample with a suspect switch state now extends no sensor's streak.

## Indistinguishable states

| One state | The other | Output |
|---|---|---|
| An outage of one or two metered loads without a voltage sensor | They are idle, which is 1,500 or 225 times as probable | The outage is a listed cause |
| An outage of 16 loads behind an ammeter that reads 2 σ | All loads are at 7% of their specified power | The same, in up to 3 of 40 snapshots; suspect in the others |
| An outage without any sensor inside | Small loads | None: every unmetered dead end would carry the same flag for ever |

In the scorer's sparse networks 3% of the loads are idle. A flag for one idle load at a dead end would mark about one flawless network in six (reasoning).
