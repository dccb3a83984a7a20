# A case export kept another snapshot's calibration

**Found by** black-box testing.

**How it showed.** An uncalibrated snapshot, exported into a used directory, recomputed up to 1.5e-3 pu off.

**Cause.** The export wrote `calibration.json` or left it alone.

**Fix.** It removes that file first. It also fetches everything before it writes, so a failed request leaves the earlier case whole.

**Test.** `CaseExportTest.RemovesTheCalibrationOfAnEarlierExport`. **Cost.** None.
