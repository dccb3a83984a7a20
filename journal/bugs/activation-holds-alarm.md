# An alarm could not clear after an activation had raised the specified powers

**Found by** black-box testing. It came with the [exposure](../alarm-exposure.md).

**How it showed.** `p_specified` was tripled during an undervoltage in a half-metered feeder. The alarm stayed active at a published 0.997 pu, although no reading was lost.

**Cause.** The stored exposures and load ratio are per unit of the nominal powers, and were compared with those of the new model.

**Fix.** An alarm keeps the number of the nominal powers around its feeder, their sum, and that of their square roots. If those show that a new model scales all powers alike, it converts both by that factor.

**What failed.** Converting by the sums after any change: an unrelated load then held an alarm or cleared one. `ActivationThatAddsAnUnrelatedLoadDoesNotClear` covers the second, and `ActivationThatChangesAnUnrelatedLoadDoesNotHideARecovery` the first.

**What remains.** Scaling only some loads' powers can [still hold or clear an alarm](partial-power-correction-holds-alarm.md).

**Rejected, by reasoning.** Taking new exposures at each activation would clear an alarm whose sensors that activation removes.

**Test.** `ActivationOfOtherSpecifiedPowersIsNeitherALossNorARecovery`, which fails without the fix.
