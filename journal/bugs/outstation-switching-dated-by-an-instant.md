# An outstation's change had an instant, not an interval

Found by an independent tester (scada-1, 5, 7 and 8).

- With a round trip of 120 ms, a DNP3 switching from 1.2 s before a snapshot was dated 20 ms after it, and polled values were always a period old. The arrival stood for the whole interval if it was within the tolerance of the snapshot.
- A clock that was 1.5 s slow ended holds and `settling_ms` 1.5 s early, because a tag was taken as exact.
- A switching during a takeover was dated at the standby's poll, so no `too_late_for` named the estimate between.

A switching now lies between its point's last confirmation, by any gateway, and its arrival. It applies to the first snapshot that it may precede by more than the tolerance, and that estimate is suspect if it may
also follow it. Holds end at the arrival. A value counts for a snapshot if most of its interval precedes that. An additional probe leads by a round trip, so that few intervals contain a snapshot. See [the design](../outstation-evidence.md).

Tests: `FetchedEventsApplyToTheSnapshotThatTheyPreceded`, `SlowClockDoesNotShortenTheSettlingTime`, `SwitchingDuringATakeoverCountsFromTheLastConfirmation` and `SeededOutstationTest`.

Cost: after a takeover, the snapshot that a switching applies to uses the values of the standby's poll, which are from after its time. It is suspect.
