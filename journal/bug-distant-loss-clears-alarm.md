# Pseudo values in another substation cleared a transmission line's alarm

**Found** while fixing [core9-1](bug-feeder-loss-clears-substation-alarm.md), in a unit test with the estimator.

**How it showed.** A 110 kV line without a flow sensor was overloaded. A feeder of the substation at its to end turned to pseudo values, and the alarm cleared.

**Cause.** The substation at the from end reports the line, and the [exposure](alarm-exposure.md) covered only the feeders adjacent to that one.

**Fix.** For a branch between two feeders, it covers those adjacent to either. Their inputs were already read.

**Test.** `LostReadingTest.LossInAFeederDoesNotClearTheAlarmOfTheLineToItsSubstation`.

**What remains.** A loss beyond those two substations, or in another area, is not seen: `LossBeyondTheNextSubstationDoesNotClear` is the expected failure.
Covering it needs the inputs and one factorization of the whole network in each snapshot with such an alarm. That was not built.
