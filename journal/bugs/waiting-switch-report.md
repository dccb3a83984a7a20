# A switch report that had waited reverted a later state

Found by black-box testing. A gateway resumed from a pause of 3 s, or its link from a stall of 2 s. It logged a breaker's old
`open` after an operator had entered `closed`, and the bus stayed de-energized.

A message without a time was stamped when the gateway handled it.

The gateway now bounds each message's age. It sends a probe every 50 ms, whose answer shares the broker's queue with the messages,
so a message is newer than the last answered probe. A report overrides an operator's entry only if the start of that interval is
later. It overrides another report's change only once a probe from after that change has been answered, because the newer report
would have arrived by then. A retained state without a time has no lower bound, so it no longer undoes an entry at each restart.

Options: detecting pauses misses a stalled link. The kernel's receive times miss what waits in the broker. Publishing to a topic
of our own needs write access, and libmosquitto does not expose PINGREQ. An UNSUBSCRIBE for an unused filter needs no right, and
must be answered. A first design let any up-to-date gateway override a logged report. On paper two gateways that disagree after an
unnoticed loss then alternate for ever, so the report must also have arrived later.

Test: `test_report_that_waited_does_not_revert_an_operators_entry`, and `SwitchReconcilerTest.ReportThatMayHaveWaited*`. Cost: 20
small packets per second and gateway in each direction. Order is resolved to 150 ms. A reclose without a time waits for one probe.
