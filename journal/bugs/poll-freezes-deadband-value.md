# Polls made a good report-by-exception value frozen

**Found by** an independent tester (scada-9).

**How it showed.** A concentrator answered polls with its last reported values. A voltage within its deadband was frozen after two polls, and its feeder was unobservable until the next event.

**Cause.** Every timely polled value was labelled as measured, so its repetitions counted.

**The first fix was undone.** It labelled a polled value as held while it equalled the point's last event. A second tester found that a poll nearly always does, so a sensor with events was never measured:
an unreported opening raised no alarm, and a stopped voltmeter was believed.

**Fix.** The value stays measured, and carries `has_deadband` to the freeze detector, where its repetition only lengthens the sensor's usual interval. A point loses that mark once it shows that it cannot rest:
a poll changes it without an event, or the geometric mean of its recent steps exceeds four times its smallest step, which bounds the deadband. With normally distributed steps and no deadband,
a tenth of the steps are that small, so about 88% of such points have shown it after 20 events. That figure is computed, not measured.

| Rejected by reasoning | Why |
|---|---|
| Held from the second equal poll on | A sag that stays within the deadband would stop being evidence for its alarm |
| Compare the steps with the sensor's sigma | The accuracy includes constant errors, so a deadband far below it can still exceed the noise |

**Cost.** A sensor with a deadband that stops behind a working outstation is believed, as it is without polls: both send the same bytes. Each new connection learns the steps again.

**What remains** (K260). An independent tester's load stepped by 45 to 80 kW, and sometimes by 5 kW. That refuted its deadband, so it was frozen at the third poll at rest.
In the same run a voltage with steps of 20 to 26 V was not frozen in 18 polls, and a noisy meter that stopped was frozen at once.

**Tests.** `DeadbandTest`, `FreezeDetectorTest.RepetitionsWithinADeadbandOnlyLengthenTheUsualInterval`. `PollInEachPeriodMeasuresAValueThatChangesInEach` guards against the first fix.
