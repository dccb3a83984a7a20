# Frozen meters made the calibration list the one live sensor

**Found by** black-box testing.

**How it showed.** A concentrator repeated the values of 30 meters while their loads rose. All 30 were `frozen_sensor`, and yet the transformer's good flow sensor was `faulty_sensor`.
If a whole feeder froze, at most 8 meters were listed.

**Cause.** The fit took frozen meters as independent readings. And the usual rate of repeats was that of the feeder's sensors right now, so a common freeze made itself usual.

**Fix.** In the fit, an injection that has repeated its value three times is a held value, with the error that such values share. Waiting for the finding, at 14 repeats, would be too late:
the flow sensor is listed after 12 samples. The usual rate now counts a run of repeats only when it has ended, and outlasts a restart of the averages, which the drifting loads often cause.
It is a new field of the calibrator's state; a state of release 0.2.0 starts without it.

Recovering the earlier rate from each sensor's moving average would have needed no new field, but a restart loses it, and it underflows in a long freeze.

**Tests.** `test_flow_that_contradicts_frozen_meters_is_not_listed` and `test_all_meters_of_a_frozen_feeder_are_listed`. **Cost.** Meters with a deadband prove less in the fit.
