# A pseudo or held part relabelled a sensor's measured ones

**Known** as K220. A measured P beside a pseudo Q was published as `pseudo`, was never found frozen, and no alarm's examination suspected its sensor.

**Cause.** A frame and a reading had one origin per sensor.

**Fix.** A gateway's own frame has an origin per phase and value, and a reading one per value. The inputs, the freeze detector, the frames' rank and the alarms' suspects use those.
The estimator and the calibration still use the sensor's least trusted origin, so no estimate changes, and an exported case still equals its estimate.

**Still open.** So a load's measured P beside a pseudo Q keeps the soft prior of a pseudo value: at 2.2 times a line's rating it raised no alarm, while the same values with a measured Q did.
`test_measured_active_power_beside_a_pseudo_value_raises_an_alarm` is an expected failure. A fix needs the common errors and the soft prior per component of a row, and labels per value in an exported case. It was not tried.

**Tests.** `TelemetryLabelTest`, `test_pseudo_reactive_power_does_not_relabel_the_measured_active_power`, and one each of the frame, the stored code and the detector. No test shows the alarms' part.

**Cost.** A stored reading with mixed origins has the unused origin 3, followed by six bits. Other readings keep their bytes.
