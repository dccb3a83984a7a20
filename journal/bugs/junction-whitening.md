# A junction below a delta winding gave steps of 100,000 pu

With a third of the readings missing and zones of one bus, a fault-free per-phase circuit was 0.11 pu off and wholly suspect. No release had the bug.

The currents of a delta winding have an exact sum. So the covariance of a [junction's](../block-smoother.md) balances is singular to rounding error, and the last remainder of its Cholesky factorization was indefinite.
Only its diagonal had a floor. The second pivot then got a weight of 1e13, which turned the rounding of a residual into the multiplier that the lateral starts from. The trunk's own steps were right.

The remainder's eigenvalues now have the floor. Its size is a trade-off, measured by solving each sweep of 220 small cases with the smoother and with the QR alone:

| Floor, relative to the variance | Sweeps that differ by over 0.1 σ | Largest difference |
|---|---|---|
| 1e-13 | 141 of 11,502 | 24 σ |
| **2e-15** | 22 of 11,425 | 1.2 σ |

The two differing sweeps that were examined had a floating zero sequence. Its balances are 1e14 times as precise as its loads, which a covariance in doubles cannot hold. No final estimate had a misleading value.
On two per-phase presets the largest difference was 5e-7 σ.

The test is `test_missing_readings_behind_a_delta_winding_contradict_nothing`.
