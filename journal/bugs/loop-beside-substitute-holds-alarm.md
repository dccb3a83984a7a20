# Closing a loop beside a substitute keeps a relieved overload active

Found by black-box testing. After a tie closed, a loading was published as 0.76, but its alarm stayed at 1.23. The neighboring feeder had one pseudo value of 5 kW. 0.2.0 clears it.

The loop doubles the standard deviation and has no bounded exposure, so the shares decide, and any substitute doubles a stored share of 0.

**Fix.** The exposure follows from the [sensitivity of the estimate](../alarm-exposure.md).

**Test.** `LostReadingTest.ClosingALoopClearsAfterTheLossOfNegligibleReadings`.
