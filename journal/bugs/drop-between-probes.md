# A broker's drop between two probes lost a switch report for good

Found by CI: `test_state_that_the_broker_dropped_is_fetched_again` failed in 2 of 6 full runs, and in 1 of 60 runs with six copies on four cores.
In that run mosquitto logged drops for the gateway whose link was not stalled. It received 76 of the 100 large messages and not the breaker's `open`,
and reported no gap, no error and no missing point.

A gap was [inferred from the link](broker-drops-unnoticed.md): a lost answer to a probe, or a backlog after a silence. A queue that overflows and
drains within the 50 ms between two probes shows neither. The manual listed this as a limit.

`RetainedAudit` now compares states instead. For as long as it is connected, a gateway requests the retained messages of its switch topics in turn.
A payload that is neither the last retained one nor a live one since is a gap, which takes the existing path. Other answers end in the connection's
thread, so the collector and the reconciler receive no new kind of input. The audit also replaces a fetch's dropped answer.

Options: more frequent probes only shorten the window. Counting each large burst as a gap was [an earlier bug](burst-counted-as-gap.md). Auditing only
after a burst assumes the sizes of the broker's buffers, and a large network has a burst in every period. Passing every answer to the collector would
redeliver refused and superseded reports every second.

Test: `test_state_that_is_dropped_between_two_probes_is_fetched_again`, whose proxy removes exactly one PUBLISH packet, and `RetainedAudit*Test`.

Cost: up to 20 KB/s from the broker to each gateway, and one SUBSCRIBE per switch topic and round.

Open: without a time, a reclosing that is dropped before the opening has been fetched leaves the same retained payload as an opening that was not retained.
MQTT 3.1.1 clears the retain flag of live messages, so both give the same packets (`DISABLED_LostReclosingWithoutATimeIsAGap`). MQTT 5's Retain As Published
would tell them apart, but needs another protocol version. An unretained message that is dropped between two probes leaves no trace.
