# A late stream of an unsynchronized phasor unit reverted a switch (partly open)

- **Found** as the remainder of [an earlier bug](delayed-phasor-stream.md).
- **Cause.** The first state of a connection was ordered by its arrival, although a slow clock and a delay produce the same frames.
- **Fix.** That state is ordered by its own time, unless the gateway has seen the clock go back. Only a change within a connection is ordered by its arrival.
- **Cost.** A change during an outage counts as unknown until the slow clock passes the last logged change, as in 0.2.0.
- **Open.** If the clock is slow and the stream is also late, the first of two operations that another gateway has logged arrives like a third one. Nothing in the stream shows
  its delay, and the log has only the times of arrival.
- **Tests.** `PhasorBreakerTest.DelayedUnsynchronizedStreamDoesNotSettle`, `ChangeOfAnUnsynchronizedUnitSettlesUnlessItWasInAGap`.

The unit tests of the fix fail with its lines reverted.
