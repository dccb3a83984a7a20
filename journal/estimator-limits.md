# Known issues of the estimator and the calibration that are limits

An issue is a limit if two physical states give the same inputs and the output is true of both, or if it is an approximation within its error bars. Each expected failure became a test of that output.

| Issue | One state | The other | Output, as measured |
|---|---|---|---|
| A high meter is not listed | It is faulty | The load is real, and the other readings are off by about 4 σ | Rejected in 92% of the snapshots, with a median probability of 0.989. Listing would exclude the only witness of an overload |
| The calibration raises the error | The sensors have constant errors | The model has | Coverage of 97.5 and 99.4%, at most 3.1 σ. Without it, 84 and 99% |
| An idle tie is suspect | It is closed without current | It is open | Suspect, with a probability of 0.93 for the opening |
| Error bars behind a doubted tap | An approximation | | 8% of the sigmas are over 1.1 times the reference's, by at most 2.2. None is too narrow |

A feeder that is always suspect gets its faulty sensors listed, but no wrong tap, and a lattice with extreme charging is still suspect. Those are bugs.

## Earlier replacements, checked again

| Test | Verdict |
|---|---|
| Area sizes differ by less than 1 σ | With the [prior on ties](tie-prior.md) they differ by 0.1 σ, so the limit is now 0.2 |
| Severity 3 with declared tolerances | Without them the coverage is 80%, and the largest error 2.9 σ. A test now holds that |
| A small exact network within twice the error of WLS | Stays. Its readings are those of an inexact model too, and the test checks the coverage |
| The checker's allowances for widened sigmas and contradicted taps, and the listed weights in `random_networks.py` | Still looser than in 0.3.0. To be strict, the reference would need its own table of hypotheses |

## A floor on the tolerances

Still not built. On exact networks of 2,000 buses one pass has 1.00 to 1.02 times the error of WLS, which a floor would cost. The two scenarios that asked for one (seeds 20537 and 21860 of `events.py`) pass without it.

## 40,000 buses against release 0.3.0

Four networks from seed 3100 under field conditions, three snapshots each. A slash separates 0.3.0 from this release. The areas are four runs of substations in the file's order.

| Network | RMS error, 1e-4 pu | Coverage, % | Suspect buses, % |
|---|---|---|---|
| Normal meshing | 7.90 / 7.88 | 94.7 / 95.4 | 0.7 / 0.6 |
| Dense | 7.58 / 7.56 | 95.3 / 95.9 | 0.8 / 0.9 |
| Urban | 7.60 / 7.58 | 94.4 / 94.6 | 0.7 / 0.5 |
| Sparse metering | 39.3 / 39.3 | 93.5 / 93.6 | 1.7 / 0.8 |
| Normal, in areas | 7.89 / 7.87 | 94.6 / 95.4 | 0.9 / 0.5 |
| Dense, in areas | 7.58 / 7.56 | 95.3 / 95.8 | 10.3 / 0.9 |
| Urban, in areas | 7.60 / 7.58 | 94.5 / 94.7 | 3.9 / 0.6 |
