# A feeder's pseudo values cleared the overload alarm of its substation

**Found by** black-box testing. It came with the [exposure](../alarm-exposure.md).

**How it showed.** The alarm of a substation's transformer, or of a feeder's first cable, cleared at a true loading of 1.3 when that feeder turned to pseudo values.

**Cause.** The load ratio was that of the element's own feeder. A substation has no load, so its ratio was 0, and so was every exposure to loads. The first guess, that the rows of the feeders below were absent, was wrong.

**Fix.** The ratio is the largest of the feeder and the adjacent ones.

**Test.** `LostReadingTest.LossInAFeederDoesNotClearTheAlarmOfItsSubstation`.
