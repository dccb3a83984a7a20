# Open: a wrong tap can prevent the alarm of a measured undervoltage

**Found by** black-box testing, as [48 alarms against the 56 of release 0.2.0](../fewer-alarms-behind-wrong-taps.md).

**How it showed.** A tap is one step from its reported position, and the bus behind it has one correct voltmeter with a sigma of 0.002 pu.
The estimate is 0.941 ± 0.0047 pu, which does not pass the limit of 0.95 pu by 4 σ. That of release 0.2.0 does.
With two steps, σ is about 0.03 pu in both releases, so a true 0.91 pu is no violation either.

**Cause.** Only the tap can check that voltmeter, so the reading [loses weight](../../docs/estimator.md#faults) in proportion to their disagreement.

**Tried.** Without that smallest variance, the test passes. But a faulty meter with a gain of 0.97 to 1.025 is then 6.3 to 7.1 σ off in a zone that is not suspect, in three cases of `test_lone_voltage_faults.py`.
A meter that is one step off and a wrong tap give the same readings, so no error bar can both cover the first and prove the second. The change was dropped.

**Test, expected to fail.** `test_measured_undervoltage_behind_a_wrong_tap_is_significant`.
