# Error bars that cover a lone voltmeter's fault

## Problem

A voltage reading that no other confirms kept its stated sigma, and a rejected one was covered only up to 0.3 pu. Two earlier [attempts](bugs/small-gain-error-of-lone-meter.md) were undone, because alarms then needed 4 σ.
They now have the state `unconfirmed`.

| One state | The other, with the same readings |
|---|---|
| The only voltmeter reads 5% high | The supply is 5% higher |
| A lone voltmeter beside unmetered loads reads 4% low | Those loads are larger |
| A lone voltmeter reads 0.44 pu for 0.75, by a wrong ratio | A bad joint drops 0.31 pu |

The figures are of 1,000 random small feeders in five shapes. One voltmeter has a gain error of ±2 to ±40%, at once or after eight good snapshots. *Wrong* is over 6 σ and 0.005 pu off without a suspect zone.

## Options

With the error `e` of the reading against all other rows, the variance `s` of that prediction and the variance `F` of a fault, the reading gets the variance `(g² e² + g s) / 4.5²`.

| Wrong, % | Only voltmeter | With one behind a tap | Behind a transformer | At a feeder's end | Behind a tap | Mean squared error of the good snapshots at the end, 1e-6 |
|---|---|---|---|---|---|---|
| Before | 94.5 | 34.5 | 31.5 | 41.5 | 27 | 3.14 |
| In every sweep, `g = F / (F + s)` | 0 | 0.5 | 3.5 | 9.5 | 5 | 4.41 |
| In every sweep, `g = min(F / s, 1)` | 0 | 0 | 0.5 | 1 | 0 | 5.54 |
| The larger term in place of the sum | 0 | 1 | 4.5 | 8.5 | 5 | 4.68 |
| **Only in the last elimination, with a moved mean** | 0 | 0 | 1 | 4.5 | 0.5 | 3.14 |

A weaker row pulls the value toward the priors, and changed which rows win: behind a wrong tap the value ended halfway. So the chosen form moves the row's mean by `e` times the added variance over that of `e`, as expectation propagation does.
Every value then stays, and the covariance spreads the doubt exactly, through all levels and to shared buses. A floor on the published sigma would have needed a rule for that spread.

What remains wrong, at 6 to 8 σ of at least 0.013 pu, is a gain of 1.12 or more that makes a sag below 0.95 pu read normal. Covering it would double the error bars of every network with one voltmeter.

## Consequences

- A row that has contradicted a load factor goes up with it. Otherwise the next level judged the factor against the weakened row, and narrowed it again.
- One voltmeter must still clear an alarm, so examinations omit this variance, and a voltage inside its deadband is examined whatever its sigma.
- A rejected voltage is covered from 0.05 to 1.5 pu. With a suspect zone wherever 0.05 pu is too narrow, 1.2% of the buses were suspect under field conditions, against 0.4%. A determined bus may have 0.5 pu, so it is widened instead.
  That doubles the RMS of all sigmas at 40,000 buses, from 0.9e-3 to 1.8e-3 pu, though the coverage hardly moves.
- At first such a sensor also counted as unproven, and the calibration listed 73% of the detectable faults in place of 84%. No joint drops 0.3 pu for long, so it is listed again. Its buses keep their wide error bars until it is excluded.

## Replaced tests

| Test | Change | Reason |
|---|---|---|
| `test_rejected_load_falls_back_to_its_prior` | A second voltmeter, with the same limit | One cannot have a sigma of 0.005 pu |
| `test_undervoltage_of_a_lone_meter_behind_an_unreported_tap_lists_both_causes` | The other state is 2.5 to 4.5 σ away, not 4 to 6 | That state has an unmetered load, whose uncertainty now counts |
| `SeededLostReadingTest` | Its baseline starts with the real alarms | It has no examinations, so it did not raise those of one voltmeter |
| The checker's listed means and variances | A voltage may have the variance that the reference computes, and a mean within 4 σ of the added part | The rule above |
