# Causes of alarms in the topology version

## Problem

When the readings that showed a violation stop, the estimate returns to its priors with a small sigma, and the alarm clears. [Exposures](alarm-exposure.md) prevented that with a second linearization of the
estimator's rows on the gateway, one kind of cause at a time: 1,609 lines, and still nine known issues. The published sigma stayed wrong.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Every feeder keeps each anomaly that a pass finds | A normal load level is no anomaly until a low pseudo value replaces its meters, so all levels would have to be kept. Households change them in every snapshot, and each change is a permanent version |
| The calibration's rounds find the causes | An alarm would wait 2 to 6 minutes to clear. Each change would discard the round's samples, and a freeze would stop it |
| Every loss of readings writes causes, with or without an alarm | An alarm could not tell whether a distant area has written its causes yet |
| The gateway adds the loss's shift to the value, and writes nothing | Shortest, but the published sigma stays wrong, a sensor that is new since the violation cannot refute it, and it is repeated in every snapshot |
| **Before an alarm clears, estimate its violation again with only the present sensors. The rows that lose their deviation are the causes** | Chosen. One rule covers loads, taps, shunts, impedances, pseudo and held values, and it follows any change of the estimator. It costs nothing while no reading is lost. See the [manual](../docs/alarms.md#lost-readings) |

A cause is a variance of one row, because the estimator has no common factor for an arbitrary set of rows. The variances are scaled by 0.5 to 1,500 until the element's sigma is two thirds of its shift.

## What failed on the way

The counts are from `tests/unit/alarms`.

| Version | Result |
|---|---|
| An element is hidden if the earlier snapshot's sigma, with the kept causes, misses the shift | Repairs of a parallel line, and a flow sensor that was new since the violation, held their alarms for one more version. Now the *present* snapshot is estimated with the causes, and decides |
| Only rows that the reduced snapshot has lost are causes | 66 of 300 alarms of a capacitor cleared. The guess was that a weak voltmeter had shown it by the luck of one snapshot's noise, so each rejected tap and shunt became a cause. That gave 72 |
| A capacitor's cause widens only its reactive power | This was the real reason. The sigma of a current's magnitude is linear along the current, and so missed a reactive error of 2 pu beside 0.6 pu of load. With both components, 0 of 300 |
| Alarms with causes are examined in every snapshot | With slow reads of inputs, the evaluation fell 21 periods behind. Now they are examined when their value or sigma changes |
| ... only then | 2 of 120 recoveries that held values showed came late, because a cause also widens its sensor's newer held values. Those alarms are examined in every snapshot again |
| Any growth of a sigma adds to the margin | After the merge with the load factors, 1 of 3,000 random recoveries was held, presumably because its sigma had grown with the load. An examination now resets the reference sigma if no loss explains the growth |
| Loadings that depend on priors are ordinary values | 12 meters at 1.5 times their power made the prior of 20 idle loads raise a confirmed overload, 2.02 ± 0.14 for 0.85. The two states read alike, so it is now unconfirmed |

## Results

| Check | 0.3.0 | Now |
|---|---|---|
| Capacitor overloads that clear when their flow sensor stops, of 300, at two tolerances | 22 and 298 | 0 and 0 |
| The other eight expected failures of `tests/unit/alarms` and `tests/unit/api` | Fail | Pass |
| Seeded cluster test, 42 violations: with an alarm | 30 | 40 |
| The same: wrong clears; held after a measured recovery | 0; 0 | 0; 0 |

The cost per snapshot at 40,000 buses is not measured: `alarm_benchmark` prints it, but got no CPU time on the shared machine.

It was [measured later](alarm-cost.md), which also restored the two tests below that took one more snapshot.

## Replaced tests

| Test | Replacement and reason |
|---|---|
| `PriorsRaiseNoOverloadAlarm` | `PriorsConfirmNoOverloadAlarm`. Unmetered loads at the metered ones' level read alike, and are a true overload |
| `RepairClearsTheAlarm`, `BusWithManyLoadsDependsOnEach` | One more snapshot, if a topology version must change the causes first. In the first, that affects 1 of 420 seeds, whose truth is 0.0013 pu beyond the deadband |
| `AlarmWithoutExposuresClearsAfterARecovery` | `AlarmOfAnEarlierReleaseClearsAfterARecovery`. Pseudo values cleared such an alarm; now they must not, and measured ones do |
| `SmallerShiftByPseudoValuesDoesNotOffsetALoss`, `deviations_test.cpp` | Removed: they set or limited stored exposures. `HeldValueTest` has the behavior |
| The promise checker's comparison of an alarm's value | An unconfirmed alarm may differ, but only by a violation that the estimate lacks. Rows with a kept cause may have a larger variance |
| Four expected failures that demanded 4 σ of a lone ammeter, meter or voltmeter | `test_unconfirmed_alarms.py`. A faulty sensor reads alike, so the sigma must cover the limit |

## Limits, by their two states

| Limit | States that read alike |
|---|---|
| An alarm stays while its readings are lost | The violation lasts; it has ended |
| An alarm is unconfirmed | The sensor is right; it has a gain error |
| A late alarm while another area lags | That area's stored alarm is still true; it has cleared |
| An opening without a sensor beyond it raises no alarm | The section is cut off; its loads have dropped |

## What remains

- An element whose sigma has grown by less than a quarter leaves an alarm unexamined while others stay in it.
- The causes of all areas are one permanent blob, replaced by compare-and-swap. Areas therefore take turns, and a large network needs one blob per area.
- A black-box test found 2 of 19 alarms clearing once their violation's snapshot had expired. Such an element now stays until its sigma is back, so even a small permanent loss can then hold it. Storing the causes at the first loss would avoid both.
- The calibration keeps no cause without an alarm, so the estimate forgets an unalarmed capacitor until a round has learned it.
