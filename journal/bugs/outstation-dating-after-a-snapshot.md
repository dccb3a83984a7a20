# An outstation's later switching or value applied to a snapshot (K301, K221)

**Found by** an independent tester's fault campaign, and by a review of the dating.

| Bug | Cause | Fix |
|---|---|---|
| K301: an untagged switching 300 ms after a snapshot applied to it without a flag | Half a round trip was taken off the arrival. A link with slow requests gives the same arrivals as a symmetric one with an earlier switching | The arrival itself bounds the switching |
| K221: after a switching, a snapshot got a value from 350 ms after it, although an earlier one had arrived | A register kept only the last value of each period, so an event replaced the answer to the switching's poll | It also keeps the first value after a switching |

**Cost.** With untimed DNP3 events and a round trip of 300 ms, a switching in a window of about 350 ms around a snapshot makes that estimate suspect. No schedule of sequential probes avoids that:
some probe's interval spans both ends of the tolerance once the round trip exceeds twice the tolerance. Up to 200 ms nothing is flagged, so the test of that now has 200 ms instead of 300.

**What remains.** The poll after a switching is itself read up to a round trip after the snapshot, or a second in a takeover. Its value is `held`, and has that label's variance. The alternative is no value.

**Tests.** `LaterSwitchingOverAnAsymmetricLinkIsNotAppliedWithoutAFlag` and `ValueFromAfterTheSnapshotDoesNotReplaceAnEndedHold`.
