# Pseudo values in another substation cleared a transmission line's alarm

**Found** while fixing [an earlier bug](feeder-loss-clears-substation-alarm.md), in a unit test with the estimator.

**How it showed.** A 110 kV line without a flow sensor was overloaded. A feeder of the substation at its to end turned to pseudo values, and the alarm cleared.

**Cause.** The substation at the from end reports the line, and the [exposure](../alarm-exposure.md) covered only the feeders adjacent to that one.

**Fix.** Four more columns of the propagation put a flow as large as the capacity on each border of the solved feeders. If that moves a value by over the default deadband, the gateway solves the whole area for it, and then also the two nearest areas.
That replaces a first fix, which took the feeders around both ends of the branch. No alarm of the 40,000-bus preset needs a larger scope, at any loading limit that was tried (0.05, 0.5, 1).

**Rejected, by reasoning.** Always solving the area would make one alarm cost as much as all, and give each the load ratio of the area's most unusual load.

**Tests.** `LossBeyondTheNextSubstationDoesNotClear` and `OnlyAFlowSensorShowsARecoveryAfterADistantLoss`. With the gateways: `LossInADistantSubstationDoesNotClear` and `LossInAnAdjacentAreaDoesNotClear`. All fail without the fix.

**What remains.** A loss beyond those three areas is not seen: `LossInADistantAreaDoesNotClear` is the expected failure. More areas would make a gateway's memory grow with the network.

**Fixed in 0.4.0** by [kept causes](../kept-causes.md).
