# A placeholder for a specified power kept an alarm active

**Found by** black-box testing. It came with the [exposure](../alarm-exposure.md).

**How it showed.** One metered load of 50 kW had a `p_specified` of 50 W. A tap change ended an overvoltage, and no reading was lost, but the alarm stayed active at 1.034 pu.

**Cause.** That load's ratio of 1,000 scaled the errors of all unmetered loads. An exposure changes by a few percent with the voltage, which then exceeded the deadband.

**Fix.** A ratio above 20, the estimator's limit for a plausible one, and above 20 times the feeder's mean, does not count. The alarm stores that appliance's power instead, which is its error once its meter is lost.
By reasoning, a limit alone would let the loss of that meter clear an alarm.

**Result.** In 150 random substations on a cluster, 107 had an alarm. None cleared wrongly, and none stayed active after a recovery by the deadband.

**Tests.** `LostReadingTest.PlaceholderPowerDoesNotScaleTheErrorsOfOtherLoads` and `LossOfAMeterWithAPlaceholderPowerDoesNotClear`.
