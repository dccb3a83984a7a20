# A gateway's own fetch ended an `on_change` hold

Found by black-box testing. A status without a time changed, and the gateway fetched the topic's retained message. Its older power had a time,
and looked like a value after a clock reset, so heartbeats no longer confirmed the current one.

A retained measurement is now ignored if the point has had a live message since the last interruption, as one without a time already was.

Test: `CollectorTest.FetchedOlderValueDoesNotEndAConfirmation`. Cost: none.
