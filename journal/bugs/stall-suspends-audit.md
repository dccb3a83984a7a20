# One stall of a fast link suspends the retained audit for minutes

- **Found by** black-box testing.
- **Symptom.** 21 bays retain 1.2 KB each, and the round trip takes 80 ms. After a stall of 3 s, a proxy drops a retained `open` with a time. The line
  is still closed after 20 s, with a healthy status and no unknown switch. Without the stall, it opens in 0.4 s.
- **Breaks** the audit that finds the retained states "that the broker has dropped" (docs/telemetry.md).
- **Cause.** `RetainedAudit::record_delay` attributes any delay to the message in flight, and [skips](audit-stalls-slow-link.md) all topics over
  1 KB for 200 times that delay. Only a reconnect ends that earlier.
- **Fix.** A message's own delay recurs, so the smaller of its last two delays counts. A topic whose delay is new is requested again before the other large ones.
  Comparing different topics would miss a large message between smaller ones.
- **Cost.** A link that becomes slow is delayed twice before the audit backs off. Stalls during two consecutive requests of one topic equal a slow link.
- **Tests.** `test_dropped_state_is_fetched_after_a_stall_of_a_fast_link`, `RetainedAuditTest.DelayPostponesLargeTopicsOnlyIfItRecurs`.

The unit tests of the fix fail with its lines reverted.
