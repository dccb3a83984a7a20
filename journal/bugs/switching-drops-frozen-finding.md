# Topologies that did not recur ended the finding of a frozen meter

**Found by** black-box testing. It came with [windows of one sample](new-topologies-prevent-calibration.md); release 0.2.0 keeps the finding.

**How it showed.** A cluster had listed a load meter as `frozen_sensor`. After 16 rounds with a new topology each, the finding was gone, although the meter still repeated its value.

**Cause,** from reading the code. The first sample of a topology has no repeat count, so neither the fit nor its test shows the repetition. `validate_candidate` takes that for a repair.

**Fix.** Windows of one sample are removed. As a cost, such a feeder again [learns nothing new](new-topologies-prevent-calibration.md).

**Test.** `test_frozen_meter_stays_listed_while_no_topology_recurs`, which was a strict expected failure before the fix.
