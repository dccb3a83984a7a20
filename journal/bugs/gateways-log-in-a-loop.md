# Two gateways logged an unchanged state without end

Found by black-box testing. A device sent `open` without a time, and later retained it with the time of the change. After one gateway's
restart, the log grew by 8 to 15 versions a second.

The running gateway dropped the retained report as older than the event's arrival, and kept logging that the broker retains another state. The
restarted one kept [logging](event-retained-later.md) that it does not.

An older report now updates what is known to be retained. That alone fixes one disagreement, and a random test found a loop in the previous code at
its seventh seed. So each kind of repetition also needs a report that has arrived since the log's last one of that kind. A change of value
was already bounded, because each has a later time than the last. One repetition of any kind per report was rejected: the log can record
the first kind after the report that calls for the second.

Test: `SwitchReconcilerTest.GatewaysWithAnyReportsStopLoggingAfterTheLastOne`, which gives three gateways unrelated reports for 5,000 seeds, and
`RetainedStateWithTheTimeOfAnUntimedEventReplacesTheOlderOne`. Cost: none known.
