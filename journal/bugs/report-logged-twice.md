# One switch report became two changes

Found by black-box testing. 30 reports without a time gave 34 to 39 changes.

The request ID contained the arrival time, on which the gateways differ by a millisecond.

The ID is now the replaced version and the content. The second gateway gets a conflict, which it takes as progress. Such reports
are also grouped by topic, since two messages can share a millisecond on only one gateway. Rounding the time would only have moved
the boundary.

Test: `SwitchReconcilerTest.GatewaysThatDisagreeOnTheTimeMakeOneRequest`. Cost: reports without a time on different topics are
always separate changes.
