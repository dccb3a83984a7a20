# A live link confirmed points of which it said nothing

Found by an independent tester (scada-2, 3, 4 and 6).

- A refused or partial poll ended like a complete one, and the probes confirmed the missing points for ever. Such a point is now invalid, and the poll is repeated with a growing delay.
- Any backlog counted as at most 0.5 s old, so a resumed gateway logged an old opening. A backlog is now progress only if its tags show that it is recent.
- Buffered events overwrote the first poll once the drain had timed out, or if they were paced. They are now discarded until the queue is shown current.
- Only a change of DNP3's overflow indication caused a poll. Each snapshot now has one while it is set.

See [the design](../outstation-evidence.md).

Tests: `PointThatAPollOmitsIsInvalidUntilItReturns`, `RefusedPollConfirmsNothingAndIsRepeatedLessAndLessOften`, `BacklogOfAPauseIsNoProgress`, `PacedBufferedEventsNeitherOverwriteThePollNorReplayASwitching`,
`StateEventOfALinkThatWasNeverSilentIsCheckedByAPoll` and `LastingOverflowIsBridgedByPolls`. `BacklogDelaysTheConfirmationAndIsNotMeasured` expected a value that was 3 s old, and now expects the current one.

Cost: a saturated link without usable tags is polled in every period, and each event costs a hash lookup.
