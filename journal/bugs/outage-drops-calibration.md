# A reported outage deleted the calibration of its section

**Found by** black-box testing.

**How it showed.** A section was switched off for a few rounds. None of its 29 entries remained, and the finding of an unrepaired sensor was gone.

**Cause.** A proposal lists only energized elements, and a job stored the feeder's last proposal instead of the merge.

**Fix.** A job stores the merge, for [all elements of its plan](calibration-selected-by-feeder.md).

**Test.** `MovingCalibrationTest.DeenergizedSectionKeepsItsEntriesAndFindings`. **Cost.** The IDs of de-energized elements are stored too.
