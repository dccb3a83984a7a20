# Constant sensor errors made the calibration shrink variances

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** Each sensor's error had its stated variance, of which 94% was constant, as within an accuracy class. The calibration then made a tenth of the zones suspect.

**Cause.** It divided a variance by up to 16 if the residuals scattered less than stated. No scatter shows a constant error. The mean of `n` samples also got `1 / n` of the whole variance.

**Fix.** No variance is reduced, and a stored reduction ends with the next candidate. The share of the stated variance that a feeder's voltage or flow sensors of one kind lack as noise stays in their means.

| Four networks of 1,200 buses | Suspect zones | Coverage | RMS error, pu |
|---|---|---|---|
| Uncalibrated | 0 | 92.5% | 1.88e-4 |
| Before | 12.8% | 93.7% | 2.03e-4 |
| Without the reduction | 0 | 81.3% | 2.33e-4 |
| Also with the constant share (chosen) | 0 | 92.1% | 2.10e-4 |

On eight other networks, 1.2% of the zones were suspect, against 9.5% before and 0.9% uncalibrated. The accuracy and the findings of the calibration benchmark are unchanged.

**What remains.** Under these conditions the calibrated RMS error is 1.12 and 1.16 times the uncalibrated one in the two sets, within its error bars. It was 1.08 and 1.06 times.
Injections have no residuals, so their errors still count as noise. Giving them the largest constant share of the other kinds changed no figure of the first set, so that is not the cause.

**Tests.** `test_constant_errors_within_the_stated_sigmas_do_not_narrow_the_error_bars`, and `StoredFindingsTest.ReducedVarianceIsRestored`.
