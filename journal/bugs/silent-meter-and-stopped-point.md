# A silent meter still delays a stream that also has a stopped point

- **Found** as the remainder of [an earlier bug](silent-meter-delays-stream.md).
- **Symptom.** A stream with a silent `hold_s` meter or an invalid row leaves 14 ms before the input cutoff if it also lacks a point
  without `hold_s`, or has no expected point. A large one can miss its estimates.
- **Cause.** A gateway knows neither whether the other one holds the meter's value, nor whether it awaits the missing point.
- **Failed.** An early release in these cases brought [an earlier bug](restarted-gateway-wins.md) back, in which a pseudo value replaces a held one.
- **Measured.** With one such meter and one stopped point in a stream of 118,000 points, 6 of 6 estimates lacked it. Release 0.2.0 lost none.
- **Fix.** Each gateway reports when it expected no point of a source with an interval above the period. After such a report from after
  its own last outage, the other one knows that both await the same points, and ends its wait early. Until then, it reads the reports every second.
  That left the delay without such a report, and in a stream without an expected point.
- **Final fix.** The gateways [copy their held values](../held-value-replication.md), so a silent meter delays nothing. The report is deleted.
- **Tests.** The three of `PeerReportTest` with `Delay` in their names, which were expected failures.

The snapshots directly after an outage still take the whole wait, as in 0.2.0. With the reconnect at equal phases, both releases stopped waiting at the same snapshot (two phases, one
run each). In that wait, the stream of 118,000 points on three loaded cores missed the last such snapshot in 5 of 6 runs. 0.2.0 had it in time in the one run that observed that snapshot.
Whether this release is slower there is not established.
