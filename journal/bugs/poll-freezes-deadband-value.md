# Polls made a good report-by-exception value frozen

**Found by** an independent tester (scada-9).

**How it showed.** A concentrator answered polls with its last reported values. A voltage within its deadband was frozen after two polls, and its feeder was unobservable until the next event.

**Cause.** Every timely polled value was labelled as measured, so its repetitions counted.

**Fix.** A polled value is held while it equals the point's last event. A device that measures for each poll soon returns another value, which is measured, and whose repetitions still count.

**Test.** `OutstationTest.PolledValueIsHeldWhileItRepeatsTheLastEvent`.

**Cost.** A sensor that stops directly after an event stays held instead of becoming frozen, as it does between polls. A new connection knows no event until the next.
