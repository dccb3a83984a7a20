# A feeder that passes through more than eight short-lived topologies is not calibrated

**Found** as the remainder of the fix for recurring topologies, with an expected-failure test.

**How it showed.** Four loads were switched through 16 states, and a voltmeter with an error of 8% was never listed.

**Cause.** Averages hold for one topology, eight are kept, and a window needs six samples.

**What failed.** In 36630625, if a new topology evicted one, and no kept one had had a window, its first sample was a window by itself. That occurred at most once in eight topologies, so one spike was not in both the fit and its test.
It gave findings and followed repairs, but averaged nothing. A black-box test then showed that [a frozen meter lost its finding](switching-drops-frozen-finding.md),
and that [two separate spikes listed a good sensor](two-spikes-list-good-sensor.md). Those wrong findings, which release 0.2.0 does not have, are worse than learning nothing, so the change was removed.

**What remains.** Such a feeder keeps the calibration that it has, and learns neither a fault nor a repair.

**Test, expected to fail.** `test_faulty_meter_is_found_while_no_topology_recurs`. A fix must also pass `test_spike_is_no_finding_while_no_topology_recurs` and the tests of those two bugs.

**Fixed in 0.4.0.** After two windows without an average, each sample is fitted alone, and a faulty sensor, tap or shunt counts once six in a row agree (`calibration/streaks.h`). Two spikes make no streak, and a frozen meter's entry is left alone.
Suspect feeders take the same route. Impedances and biases are still not learned there.
