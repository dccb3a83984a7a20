# A gateway with a slow link won every snapshot

Found by black-box testing. With 1 s of delay to one source, its frames lacked that source and came first.

A late value did not count as a sign of life, so the gateway stopped waiting for the point.

It now does.

Test: `CollectorTest.KeepsWaitingForAPointWhoseValuesAreLate`. Cost: a meter that is always late makes its stream take the whole
wait.
