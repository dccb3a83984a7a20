# An infinite loading ended the watch

**Found by** black-box testing. With an `i_n` of 1e-307, an alarm's `value` was null, and `gridse watch` exited with a JSON type error.

**Cause.** The current divided by the rating overflowed, and JSON has no infinite number. The API promises a number, and null means an unknown loading.

**Fix.** A loading and its sigma saturate at the largest double. No cost.

**Tests.** `LineFlowTest.LoadingOfATinyRatingIsFinite` and `test_watch_prints_the_overload_of_a_tiny_rating` fail without the fix.
