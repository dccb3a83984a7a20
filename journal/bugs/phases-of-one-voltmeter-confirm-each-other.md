# Per phase, a lone voltmeter confirmed itself (accuracy-4)

**Found by** an independent tester, with OpenDSS as the truth.

**How it showed.** An island's only voltage sensor read 3 to 8% wrong in all phases. Its buses had a σ of 0.0035 pu, and were up to 22 σ off. With a second three-phase sensor, the good one was rejected and 10 and 14 of 24 cases misled on IEEE 123 and 13.

**Cause.** Each phase counted as a sensor, and its test assumed the other two right. The source's small unbalance then confirmed it.

**Fix.** A sensor counts once. A zone with at most two sensors defers them, and a coordinator with at most four solves once without each. That prediction gives the covering variance, with the moved mean of [lone-voltmeters](../lone-voltmeters.md), so no value or verdict changes.
Testing only without the other phases would have lost the rejection of one wrong phase. A hypothesis in the table was not built: a feeder cannot widen its busbar.

**Result.** None of 24 cases misleads with one sensor, on IEEE 13 or 123. With two, 3 and 0 of 24 do (K330). With three single-phase meters beside it, 1 and 1 do, against 1 and 4. The median σ with two good sensors did not change. These were measured with each row's variance tripled, which was then reduced to what leaves each phase the balanced σ.

**Cost.** Up to four further eliminations per coordinator, only per phase and where no child has two checked sensors. A sparse per-phase snapshot of 2,000 buses took 40 to 53 ms, against 47 to 57 ms before, in three runs on a saturated machine.

**Test.** `test_phases_of_the_only_voltmeter_do_not_confirm_each_other`.

## What stays open (K110, K111)

| One state | The other, with the same readings in every snapshot |
|---|---|
| The supply is 1.0 pu, and the only voltmeter is right | It sags to 0.82 pu as that voltmeter's gain becomes 1.22, and the loads have constant power |
| A line above no voltmeter is sound | It has a joint whose losses are below the noise of the flows |

Error bars that are true of both would have a σ of 0.04 pu for the first and grow with the sag, and would cover any drop on every unmeasured lateral for the second. Neither was built.

**Two sensors (K330).** One of two voltmeters was 3 to 8% wrong, on IEEE 13 and 123.

| Attempt | Cases over 6 σ |
|---|---|
| Before | 3 of 160, and 7 of 320 |
| Test each sensor with the other one trusted | 21 of 160: the prediction's variance, which had provided most of the cover, vanishes |
| The larger of both tests | 3 of 160: the error is the same either way |
| **Count a disputed error √2 times** | 2 of 320. Both rows widen, so the posterior had half of the intended variance, while the value can sit at one sensor |

With good sensors, the RMS error and the median σ are unchanged. The table [later](reversed-head-sensor.md) got a hypothesis of a fault in all phases.
