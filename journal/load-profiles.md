# Load profiles from meter data

## Problem

A utility's feeders have sensors at the substation, and customer meters whose energy arrives hours late. Such readings expired unused. The prior of every load was 0.7 ± 1 times its specified power,
at any time of day. A pseudo-measurement needed a sensor and two rows for each load, and knew no weekends.

## How a prior reaches the estimator

| Option | Result |
|---|---|
| Gateways send pseudo-readings for added sensors | Not built. It stores 80,000 more values per snapshot, labels inferred buses as estimated, and a new model file removes the sensors |
| The profiles are part of the model | Not built. Every plan would carry 72 priors per load through each switching, and a weekly model would erase them |
| Workers select the hour by the snapshot's time | Not built. Two machines' time zone files could give two estimates, and an exported case would need the time too |
| One hour's priors travel like an alarm's causes, and a coordinator appends a version each hour | Chosen. Audits, exports, examinations and per-phase plans needed a few lines each |

The coordinator appends 1.5 s before the hour, so that the workers compile ahead. Every worker loads the whole hour, about 0.25 MB for 40,000 loads, which is why the loads are limited to 200,000.
Larger networks need one blob per area.

## What is stored

Running sums would count a repeated upload twice, and a high-water mark would drop late files. So the state is the newest value for each hour of the week, and a prior is derived from it.
That costs the averaging over several weeks. Each upload changes a load's mean power, and so all 72 priors: 24 MB a day for 40,000 loads, for ever. Deriving only the present hour, as an expiring blob, would leave 5 MB.

A load with a sensor keeps its specified power. Its readings are tested against the prior, and a household exceeds its hourly mean many times over.

## Accuracy

Five SimBench grids (Meinecke et al., ODbL) with their own 15-minute profiles. Sensors: the substation's voltages to 0.05%, and each feeder's P and Q to 0.2% of the transformer's rating.
One week was uploaded, and 60 random intervals of the next were estimated offline with their hour's priors, against power-grid-model. No constant was tuned on them.

| Grid, four weeks each | RMS error before, 10⁻³ pu | After | Reduction | Coverage after |
|---|---|---|---|---|
| 1-MV-comm | 3.2 to 4.0 | 0.55 to 0.68 | 80 to 85% | 100% |
| 1-MV-semiurb | 2.0 to 2.4 | 0.52 to 0.68 | 67 to 78% | 99.7 to 100% |
| 1-MV-rural | 2.4 to 3.1 | 0.77 to 1.9 | 21 to 74% | 94 to 100% |
| 1-LV-rural3 | 1.3 to 1.6 | 0.52 to 0.64 | 52 to 67% | 99.6 to 100% |
| 1-LV-semiurb4 | 0.54 to 0.64 | 0.45 to 0.51 | 7 to 24% | 100% |

The last grid was already at its voltmeter's noise of 0.5. The one poor week of 1-MV-rural, which has much generation, was not examined; a profile cannot know the weather.
The sigmas are about twice the errors. SimBench's loads share few profiles and have no variation within an interval, so real meters will gain less.

## The upload

`CsvTable` kept every row, about 1 GB for a day of 40,000 meters. It now reads a meter file twice without storing rows: once for its decimal separator, and once for its values.
An upload of 3.9 million rows took 15 s on four shared cores, with 24 of 24 hits meanwhile. That is 4 µs per row, far from the speed of parsing. Its profile is flat: no function has 5%.
Through the Python client it took 17 to 19 s on four busy cores, with 26 of 26 hits, and 23 to 32 s on two, with 51 of 52. A day of the 800-bus preset took 0.3 s.

## An attempt to break the spreadsheet dates

A week in 21 forms of dates, and with names in both Unicode forms, was uploaded to a running cluster. Each gave the priors of the ISO file, or was refused with its row. Two-digit years and 12-hour times are refused.
