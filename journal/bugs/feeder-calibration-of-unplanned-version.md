# A feeder's calibration was the whole network's for an unplanned version

**Found by** a code review.

**How it showed.** `GET /v1/topology/V/calibration?feeder=F` had 716 branch entries instead of 160, depending on the time and the gateway.

**Cause.** The loader returns at least the matching feeders: the group if the version has stored plans, and all feeders otherwise. The route used all that it got.

**Fix.** The response has the entries of that feeder's elements, and no others. So it depends only on the version.

**Test.** `MovingCalibrationTest.CalibrationOfAFeederIsTheSameBeforeAndAfterItsVersionIsPlanned`.

**Cost.** With several areas, it no longer includes the other feeders of the substation.
