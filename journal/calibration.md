# Calibration: the method

## Problem

Under `field` conditions one snapshot gives an RMS error of 6.8e-4 pu, and an exact model 0.9e-4. The difference comes from errors that persist, so many snapshots
can remove much of it. No node may hold the whole history, and the budget is one pass per ten snapshots.

Figures are RMS errors in 1e-4 pu on networks of 8,000 buses after 60 snapshots. "Second simulator" means cases whose truth is power-grid-model's power flow, with
loads that vary more than the generator's. Its scripts are not part of the project.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Verdict |
|---|---|
| A Newton step per row, from the multipliers and leverages of each pass | It costs nothing, but lines in series measure one sum, so the diagonal information overshoots by their number. Undamped steps of one snapshot's posterior would converge, but need a new topology version per step |
| A dense information matrix per feeder | Optimal, and it would separate ratios from impedances. 500 parameters cost 50 MFLOP per sample, about 25 passes, and memory grows with the square of a feeder |
| Averages in three or four classes of load, with shared parameters | Needs a solver of its own, at about 100 passes per fit |
| The mean of the readings, solved centrally, as in the prototype (3.2) | Rotating phasors, gaps and spikes bias the mean, and one node holds everything |
| **The mean state plus mean residuals, solved per feeder by the estimator** | 2.1 to 3.5 on the first three networks, from 6.1. It reuses the fault tests, and needs only published results |

The rest of the network enters a feeder's fit as the mean published voltage and flow at its borders. That uses the feeder's own readings twice, but both sides of a tie
then agree. A busbar's 13 heads would count as 13 independent voltages, and its sigma would shrink with each round, so their variance is multiplied by their number.

## Error bars

A branch's marginal posterior variance is no use as its new tolerance: it stays near the prior, since only sums are known. So calibrated rows have three tolerances of their own, and the
existing learner finds what remains visible: 0.05 for impedances, and about 0 for ratios and instruments. What no residual shows, such as a feeder's voltage level, is each bus's sigma in the
mean problem. The two overlap, so the coverage is nearer 97% than 95%.

## What failed

| Attempt | Result | Now |
|---|---|---|
| Impedance errors from the published voltages alone (`e98b630`) | 8 to 37 false findings per network, on lines with drops of 1e-8 pu: the rounding of the voltages | A floor of 0.01 σ (`ddab90d`): 0 or 1 |
| Both neighbors apply a border's entries (`e98b630`) | On a cluster they may hold different ones, and border bits would differ | The owner's entry travels in its factor (`ddab90d`) |
| A ratio error only in the drop | The lateral smoother needs a lossless transformer | Also in the current (`d5f349c`) |
| Both zones count a shared branch's evidence | One booked it as uncalibrated, and `impedance`, the prior of later fits, rose from 0.12 to 0.24: 2.75 | Counted once (`b8438c2`): 2.48 |
| Customer meters have no bias, as in both simulators | With biases up to 0.5%, calibration raised the error from 7.4 to 10.5, with 74% coverage and 70 false findings. **The held-out test passed it**, because a bias persists too | Each feeder estimates their variance from neighbors' mean residuals (`b8438c2`): 5.1, 95%, none |
| Skipping suspect samples | An outdated calibration made its feeder suspect, and so was never replaced. Counting only consecutive ones (`584b6e9`) took 24 samples | A count that leaks (`5d9af8c`) |
| Three outliers are a change | A held spike is three outliers: 93% of the findings were real under `harsh` (second simulator) | It counts once (`59e6fb5`): 96% on other seeds |
| Rejecting a frozen sensor | A deadband looks the same | Its sigma doubles (`93a4a19`) |
| Listing from a probability of 0.99 | 88 of 140 faulty sensors in three networks | 0.6: 101, and no false one |
| Taking each rejected voltage as a fault | Two meters behind a tap that is two steps off were both listed, and the error was 0.063 pu | Errors that agree are real: 0.0025 pu |
| Calibrated tolerances that start at a third of the others | Sparse metering cannot correct them. In one of 30 networks two lines of a loop were then 7 σ off, and every zone was suspect | They start equal, and shrink only by evidence |
| Counting a fault only if WLS can tell it from the most similar meter | 94.2% were listed, against 94.1% of all detectable ones (`b8438c2`) | The benchmark has the simpler criterion |

## Cost

One thread of a loaded machine, where a pass took 24 ms: a sample 3 ms, a window 55 to 65 ms, and one with a fit 95 to 175 ms. At one sample per ten snapshots that is 0.09 passes per snapshot
over the first 60 samples. Fitting only when the samples have grown by half gave 2.47, and fitting after each window 2.48.

## Second simulator

Ten seeds from 701 (`harsh`: 711), before the last three changes of the product above.

| Conditions | Uncalibrated | Calibrated | Coverage | Real findings | Wrong taps and capacitors listed |
|---|---|---|---|---|---|
| `field` | 6.1 | 2.7 | 95.7% | at least 612 of 619 | 39 of 39 |
| `field`, dense meshing | 6.0 | 2.6 | 94.0% | at least 594 of 598 | 38 of 39 |
| `harsh` | 16.5 | 13.6, 0.46 times WLS of the good sensors | 93.3% | 350 of 365 | 50 of 58 |
| `field`, sparse metering | 36.6 | 36.2 | 91.3% | 97 of 97 | 1 of 39 |

## Earlier figures

These are of the same benchmark before release 0.4.0. A constant error of a sensor reads like one of the model, which is why it can raise the RMS error.

Under `field`, all 275 findings are real. They include 14 of 17 wrong taps; the others are in feeders that are always suspect. They include 66 of the 76 faulty sensors that would move a voltage of plain WLS
by 0.002 pu and raise its cost by 16. Both shares are below the benchmark's limit of 95%.

From seed 701 at commit `93a4a19`, the estimate lags at most 2 s behind a drift of all voltages by 0.05% per minute.

## The rules of release 0.4.0

Each feeder is calibrated alone, from its own readings and published estimates.

1. **Average.** The estimates are turned into one angle frame and averaged, which keeps Ohm's and Kirchhoff's laws. A sensor's mean reading is its value in that state plus its mean residual.
   One or two consecutive outliers are left out; a third restarts that sensor's mean. A held value counts as one. At most 120 samples count, and older ones fade.
   If the voltage or flow sensors of one kind scatter significantly less than they state, the rest of their variance is a constant error, which the mean keeps. No stated variance is reduced.
2. **Fit.** The [estimator](../docs/estimator.md) solves the mean snapshot, with the tolerances as its prior, and the mean published voltages and flows at the feeder's borders as readings.
   Each row's residual is divided among its errors by their variances. Voltage sensors up to 1 kV get a bias too, if their mean residuals scatter more than their noise explains.
   Each bus's standard deviation in that solution is its *systematic sigma*.
3. **Test.** The mean of the next six samples, a *window*, is solved with the candidate and with the calibration in force, each taken as exact. The candidate's model must lower the χ² by 6.
   A verdict on a sensor's fault or variance is taken by itself, if the window favors it. So is one on a tap or shunt whose state in force the window rejects.
4. **Follow.** If the χ² of a window is significantly above the previous one, and at least doubled, the grid has changed, and the averages start anew. They also do if a window newly rejects the state in force of a tap or shunt. So a repair or a change is in force after at most three windows, and that of a held sensor after three of its values more.

A sample is not averaged if a zone of the feeder is stale or suspect, or if half of its usual readings are missing.
Once the suspect samples outnumber the others by six, the calibration itself may be the cause, so all of it is withdrawn but wrong taps, wrong shunts and faulty sensors.
A tap or shunt stays unless that sample rejects its calibrated state. A faulty voltage sensor stays only if the feeder's own readings in that sample prove its fault.
A drift of the supply voltage changes no residual, so it is not learned either. Rejected voltages of one section that agree are never listed as faults.
An impedance of several times its value is not learned, and the meters behind it stay rejected. At the starting `sensor_fault`, three of them make the feeder suspect.

Switching and tap steps keep the calibration. Averages and windows hold for one topology of the feeder, and continue when it recurs. A feeder keeps those of its last eight topologies,
each until another has had a whole window since its last sample.
A feeder that has had no window for 12 samples, because it is suspect or its topologies do not recur, fits each sample alone. It then learns only the faulty sensors, taps and shunts on which six in a row agree.
An average does not separate a transformer's ratio from its impedance, nor lines in series. Their sum is right at the mean load, and the `calibrated_` tolerances cover the rest.

### Proof of a fault

A listed sensor is ignored, and could no longer show an outage, a sag or an overload. So the fit must reject it with a probability above 0.6, must not suspect a switch state, and must rule out the grid as the cause:

| Sensor | It is not listed, and gets no correction, if |
|---|---|
| Voltage | No accepted voltage reading is at or beyond its bus, and it is off by less than 0.3 pu: a bad joint or a wrong ratio looks the same. At a bus between feeders, also if it is within 5.5 published standard deviations |
| Flow or current | It is accepted once every open branch of the feeder may carry any power, and the published flows at the borders are left out. Or the appliances beyond it that have no measured reading could explain it |
| Injection | It is larger than its prior, as in an overload, and the probability is below 0.99 |

An injection meter that has repeated its value three times counts as held, so frozen meters prove nothing. Each pass still rejects an unlisted sensor that is wrong.
A listed sensor loses its entry when neither the fit nor a window proves its fault. So the false findings of release 0.2.0 end within three windows of the upgrade, unless the calibration is frozen.
