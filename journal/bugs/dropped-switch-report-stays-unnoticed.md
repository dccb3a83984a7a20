# A switch report that the broker dropped stayed unnoticed

Found by a review of weakened promises (W1). Release 0.4.0 had removed the periodic request of retained states, so the log kept the old state as known until the next report.

`mqtt::RetainedAudit` requests them again, and passes on only an answer that differs from the last message. If no live message has come since the previous answer, the retained one has changed meanwhile,
and counts as a late live message. Otherwise it is logged if its time is later, ignored if that is older, and makes the state unknown if it has none.

The first version failed about a fifth of the simulator's seeds: their devices retain only some states, and an old retained message made a known state unknown. A payload with a time that equals a recent one is the same message,
even if the source ignores times, and is now skipped. Without any time in the payload, that case equals a dropped reclosing.
Five of the next 5,000 seeds found two more faults with such devices. A retained message of a fast clock, which had been received before, counted as later. And a gateway that had lost a retained report
and its unretained successor logged the former over the latter. A dropped report now counts only from the previous answer on.

Tests: `RetainedReportThatTheBrokerDropsIsLoggedOnce`, `DroppedReclosingIsLoggedIfItHasATimeAndIsUnknownOtherwise`, `OlderRetainedReportDoesNotRefuteAnUnretainedOne`, and with a real broker
`test_state_that_is_dropped_between_two_probes_is_fetched_again`.

Cost: each gateway fetches every state topic once a second, at most 1,000 topics a second.
