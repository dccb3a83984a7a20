# An alarm could not clear after an activation had raised the specified powers

**Found by** a tester, core10-4. It came with the [exposure](alarm-exposure.md).

**How it showed.** `p_specified` was tripled during an undervoltage in a half-metered feeder. The alarm stayed active at a published 0.997 pu, although no reading was lost.

**Cause.** The stored exposures and load ratio are per unit of the nominal powers, and were compared with those of the new model.

**Fix.** An alarm keeps the sums of all and of the unmeasured nominal powers around its feeder. At a new model it converts both by the change of those sums. If meters are lost in the same snapshot, it uses only the first sum, so the loss still shows.
The conversion is exact if the measured and the unmeasured powers each change by one factor.

**Rejected, by reasoning.** Taking new exposures at each activation would clear an alarm whose sensors that activation removes.

**Test.** `ActivationOfOtherSpecifiedPowersIsNeitherALossNorARecovery`, which fails without the fix.
