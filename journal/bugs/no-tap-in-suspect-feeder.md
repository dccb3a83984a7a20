# The calibration found no tap in a feeder that faulty sensors made suspect (K29)

**Cause.** The fit reads taps and shunts from `rejected_states`, which a suspect zone omits. It estimates without any calibration, so the listed sensors kept that estimate suspect.

**Fix.** Unless a switch state is suspected, the fit estimates once more with the proven faults marked, and takes that estimate's states.

**What failed.** Without a further condition, a joint above five meters became a wrong tap and five faulty meters. The second estimate now counts only if it rejects no other sensor.

**Test.** `test_wrong_tap_of_a_suspect_feeder_is_listed`.
