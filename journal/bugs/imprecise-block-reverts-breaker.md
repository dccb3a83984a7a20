# One imprecise block let a delayed C37.118 stream revert a breaker

Found by black-box testing. A stream that was 12 s late had one block with a time error of under 100 µs. The log got open, closed and open.

Any error that spoils an angle counted as evidence of a slow clock, and the block's report settled although synchronized ones followed.
Now only an error above 10 ms, STAT's largest bound, counts, and a synchronized report that is in order ends the settling.

Test: `PhasorBreakerTest.OneUnsynchronizedBlockOfADelayedStreamDoesNotSettle` and `BlockQualityTest`. Open: a stream that stays unsynchronized and
late has the same frames as one with a slow clock (`DISABLED_DelayedUnsynchronizedStreamDoesNotSettle`).
