# A reconnected gateway's outdated held value won

Found by black-box testing. After a disconnect of 1 s, half of the estimates used a replaced value, and all used a withdrawn
one.

Neither rank nor digest knew that the value predated an outage.

Such a frame has the last rank. That is not enough: a fuller frame wins a conflict, and an empty one is never sent. So each
gateway reports the time range in which it received everything, and one whose outage lies in another's range discards its older
values. Discarding them at every outage would lose all holds when the broker is down, which is when they are needed. A different
retained value without a time ends a hold too.

Test: `test_gateway_that_missed_a_withdrawal_stops_holding_the_value` and
`CollectorTest.HeldValueFromBeforeAnOutageHasTheLastRank`. Cost: the reports take a few seconds, in which only the rank protects.
Until its next report, a meter's value is then held by one gateway only.

The rules for held values and their unit tests were later replaced by [copying the values](../held-value-replication.md) and `HoldReplicatorTest`.
