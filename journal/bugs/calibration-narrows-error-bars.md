# Calibration made the error bars too narrow

**Known** as K14 for sparse metering, and seen on a city mesh.

**How it showed.** The coverage of the 95% intervals fell from 94.6% to 89.8% with sparse metering, with no gain in accuracy. On eight meshes of 400 buses at 20 kV,
with power-grid-model's power flow as the truth, it fell from 96% to 83%.

**Cause.** The worst networks had all learned a `calibrated_instrument` near 0. That is what the residuals say, since the biases were fitted to those sensors. But the error of their common level stays, and
only the systematic sigma was left to cover it. That comes from a fit whose borders are the published voltages, which hold the same readings, so each round counted them once more.

**Fix.** `calibrated_instrument` is at least `instrument / √2`, unless the network fixes it. For a level with the variance 1, each adopted fit gives the systematic variance
`s = 1 / (1 + 1 / (s + p))`, where `p` is the variance of a calibrated pass. At `p = 0` that tends to 0, and at `p = 0.5` the published `s + p` settles at 1.

| `calibrated_instrument` | Coverage, 16 sparse networks of 4,000 buses | RMS error, 8 urban ones | Coverage, 20 kV meshes |
|---|---|---|---|
| Learned | 94.3%, with 86% and 89% where it reached 0 | 3.18e-4 pu | 83% of 8 |
| Fixed at 0.001 | 93.2% | 3.14e-4 pu | |
| Fixed at 0.003 | 96.1% | 3.15e-4 pu | 97% of 12 |
| At least `instrument / √2` (chosen) | 96.4% | 3.12e-4 pu | 94% of 12, with the same mean sigma as without a calibration |

A floor of the whole `instrument` came first. It made the sigmas too wide, and failed the test of the customer meters' biases with a coverage of 89%. The first guess, that the low tolerance is what gains the accuracy, was wrong. Taking a feeder's own readings out of its borders would remove the double count, but needs the variance
that the rest of the network gives them, which no published result has.

**Test.** `test_calibration_keeps_the_coverage_under_sparse_metering`. **Cost.** Where only instrument transformers measure the level, the error bars are 22% too wide after a first fit.
