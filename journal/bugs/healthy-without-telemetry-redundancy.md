# The status was healthy while only one gateway reached the broker

Found by black-box testing. An operator who followed the runbook then stopped all publication.

Only the best gateway's report counted.

That is now a problem for a broker. A phasor unit may accept only one client, which cannot be told from an unreachable one, so it
gets a warning.

Test: `test_broker_that_only_one_gateway_reaches_is_a_problem`. Cost: none.
