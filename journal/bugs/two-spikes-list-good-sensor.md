# Two separate spikes listed a good sensor as faulty

**Found by** black-box testing. It came with [windows of one sample](new-topologies-prevent-calibration.md); release 0.2.0 lists nothing.

**How it showed.** Each topology lasted four samples. A voltmeter had two spikes of 8%, 32 samples apart, and `gridse calibrate` listed it as `faulty_sensor` for at least 40 samples. A listed sensor is ignored.
In two of five runs, a `noisy_sensor` without a bias became a `faulty_sensor` too.

**Cause.** The fit and its test each have only the first sample of every eighth topology, and the spikes were in those. The correct samples between them are not used.

**Fix.** Windows of one sample are removed. As a cost, such a feeder again [learns nothing new](new-topologies-prevent-calibration.md).

**Test.** `test_two_separate_spikes_are_no_finding_while_no_topology_recurs`, which was a strict expected failure before the fix.
