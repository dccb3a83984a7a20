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
