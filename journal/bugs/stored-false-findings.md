# False findings of release 0.2.0 would have outlasted the upgrade

**Found by** a black-box test, whose false finding was still there seven rounds after the outage.

**Cause.** A window kept a finding for as long as it rejected the sensor, and without that sensor the published estimate, and so the window, went on contradicting it.
A feeder that was always suspect kept its faulty sensors for ever, even if ignoring one of them was the cause.

**Fix.** A finding that the fit no longer makes stays only if the window proves the fault. A withdrawal keeps a faulty voltage sensor only if the feeder's own readings prove it, without the published borders.
At a busbar, those borders confirm the estimate even if no feeder has a voltage sensor. So there the error must also exceed 5.5 published standard deviations, at which a pass without such a sensor is suspect.

Stored data does not change. Dropping all faulty sensors at the upgrade, or at each withdrawal, was the alternative. But listed sensors do not count toward a suspicion, so a feeder with three real faults close together
could then stay suspect, and never be calibrated again.

**Test.** `StoredFindingsTest`. **Cost.** One pass per six suspect samples of a feeder with a listed sensor.
