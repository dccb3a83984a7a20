# An outdated value is held until the other gateway's report arrives (open)

- **Found by** a developer, with the randomized script of connectors8-9.
- **Symptom.** In the first seconds of one gateway's outage, an estimate can have a held value that was since replaced or withdrawn.
- **Cause.** A gateway keeps its holds until it learns that the other one still receives the source. Reports are written and read once
  a second. Workers prefer the frame with more values, and a frame without values is not sent.
- **Rejected, not built.** Withholding holds until the report arrives would drop them whenever the broker itself fails.
- **Left to try.** Sending empty frames, and letting workers prefer a gateway without an outage.
- **Test.** `KnownHoldLimitTest.WithdrawnValueIsNotHeldBeforeTheOtherGatewaysReport`, an expected failure.
