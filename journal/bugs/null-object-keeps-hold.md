# `{"power": null}` renewed the hold of `power.p`

Found by black-box testing. The old value was still held long after `hold_s`.

Only exact keys were matched, so the null was unmapped and the message a heartbeat.

A sample now invalidates the points that it should have contained, and the point of which it is a part, as in `{"p": {"error":
1}}`. An empty object and a plain number stay heartbeats, as the manual allows.

Test: `CollectorTest.OtherStructureInPlaceOfAValueEndsItsHold`. Cost: one more index per topic.
