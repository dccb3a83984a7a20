# A refused message left its switch state known

Found by black-box testing. A breaker reported `open` with a reset clock, or with one Latin-1 character. The line stayed closed,
and no state was unknown.

The subscriber dropped the message before any point saw it.

A malformed or oversized payload is now delivered as an empty one, which invalidates its topic's points. A wrong `time_ms`
invalidates only the rows that use it, so `time_key = none` works as documented.

Test: `test_refused_message_ends_the_hold_and_the_known_state` and `CollectorTest.InvalidTimeMakesOnlyTheRowsThatUseItUnknown`.
Cost: none.
