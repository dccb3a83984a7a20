# A calibrated mesh rejected good flow sensors

**Found by** a run on 16 meshes of 580 buses at 20 kV under field conditions. It is the cause of K15, acting on `calibrated_impedance`.

**How it showed.** Five of the meshes rejected three to six good flow sensors in single snapshots after their calibration, and 1.7% of the buses were suspect. Without the calibration none was.

**Cause.** The rows of a mesh share their residuals, so the information is too low and a Newton step overshoots. `calibrated_impedance` went from 0.06 to 0, to 0.03 and back.
It cannot be 0 there: 45 flows do not determine 900 impedances, and the correction holds only for the mean flows.

**Fix.** In an inexact model it does not become 0, and shrinks by at most half in a step. No good sensor is rejected in those meshes, and no bus is suspect.
The same rule for `calibrated_ratio` and `calibrated_instrument` changed nothing in them, and widened the error bars of other networks.

**Test.** `ToleranceLearner.KeepsAToleranceForTheCalibratedImpedancesOfAnInexactModel`.

**Cost.** Somewhat wider error bars after a calibration.
