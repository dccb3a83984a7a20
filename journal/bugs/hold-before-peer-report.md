# An outdated value is held until the other gateway's report arrives (partly open)

- **Found by** a randomized script on real processes.
- **Symptom.** In the first seconds of one gateway's outage, an estimate can have a held value that was since replaced or withdrawn.
- **Cause.** A gateway keeps its holds until it learns that the other one still receives the source. Reports are written and read once
  a second. Workers prefer the frame with more values, and a frame without values is not sent.
- **Rejected, not built.** Withholding holds until the report arrives would drop them whenever the broker itself fails.
- **Fix.** It [copies the other gateway's values](../held-value-replication.md) within 50 ms of noticing the outage, which at the default wait is before its frame leaves.
- **Open.** A stall is noticed only after 500 ms, which a shorter wait does not cover. The gateways may also be cut off from each other.
- **Tests.** `test_first_snapshot_of_a_stall_lacks_a_value_that_was_withdrawn_in_it`, and `KnownHoldLimitTest.WithdrawnValueIsNotHeldBeforeTheOtherGatewaysAnswer` as the expected failure.
