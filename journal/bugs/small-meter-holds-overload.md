# The loss of a small meter holds an overload alarm

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** After a meter of 1 kW stopped, the alarm of a cable stayed active at a true loading of 0.29.

**Cause.** A loading that has become undetermined counts as missing, whatever its exposure.

**Attempt, reverted.** In cbc2bb5a the exposure decided, except near a stale zone, two unmeasured sources or an unmeasured load without a specified power, or with a dependence on feeders beyond those solved.
That list omitted circulating currents, whose alarms then [cleared during the overload](circulating-current-clears-overload.md). That is worse than an alarm that stays, so a41bc1a5 reverted it.

**Not tried.** Excluding the branches of loops as well.

**Tests.** `LossOfASmallMeterDoesNotHideARecovery` is expected to fail. `LossOfTheFlowSensorOfAnUnexplainedLoadDoesNotClear` covers the converse, and passes.

**Fixed in 0.4.0** by [kept causes](../kept-causes.md).
