# A feeder that passed through more than eight short-lived topologies was not calibrated

**Found** as the remainder of the fix for recurring topologies, with an expected-failure test.

**How it showed.** Four loads were switched through 16 states, and a voltmeter with an error of 8% was never listed.

**Cause.** Averages hold for one topology, eight are kept, and a window needs six samples.

**Fix.** If a new topology evicts one, and no kept one has had a window, its first sample is a window by itself. That occurs at most once in eight topologies, so a spike is not in both the fit and its test. Such a window discards no other topology's samples.
It gives findings and follows repairs, but averages nothing.

**Tests.** `test_faulty_meter_is_found_while_no_topology_recurs`, which fails without the fix, and `test_spike_is_no_finding_while_no_topology_recurs`.
