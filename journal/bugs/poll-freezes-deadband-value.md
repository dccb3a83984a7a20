# Polls made a good report-by-exception value frozen

**Found by** an independent tester (scada-9).

**How it showed.** A concentrator answered polls with its last reported values. A voltage within its deadband was frozen after two polls, and its feeder was unobservable until the next event.

**Cause.** Every timely polled value was labelled as measured, so its repetitions counted.

**The fix was undone.** It labelled a polled value as held while it equalled the point's last event. A second tester found that a poll nearly always does, so a sensor with events was never measured:
an unreported opening raised no alarm, and a stopped voltmeter was believed. That silent miss is worse than this flagged outage, so the bug is open again. A fix needs a reading that is measured, but does not count as a repetition.

**Test.** `OutstationTest.PollInEachPeriodMeasuresAValueThatChangesInEach` guards against that attempt.
