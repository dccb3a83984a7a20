# A switch whose component changed was ignored, and known

Found by black-box testing. A line became a link with the same ID, and its breaker's `open` had no effect.

The element counted as removed.

Its state is now unknown, and the status asks for a restart, which validates the row again. Following it silently could give
`from_status` another meaning.

Test: `SwitchReconcilerTest.StateOfAnElementWithAnotherComponentIsUnknown`. Cost: none.
