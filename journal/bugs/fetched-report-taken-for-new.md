# After a reconnect, a known retained report passed as a new one

Found by black-box testing, with a device that retains a periodic `closed` and then sends `open` without retaining it. In one case, both had the same second, and
a broker's restart reverted the breaker. In another, the event had an earlier time and had not settled, and the restart made `closed` count as known.

The fetched report was not older than the newest one, so it counted as the device's next statement. A retained report that the gateway has already
received, and that another state has followed, is now not passed on. After a gap the state is unknown until the device reports.

Letting the event settle across the gap was rejected, because the report that refutes it may have been lost.

Test: `FetchedStateTest`. Cost: a reclosing during a gap, within the same tick of the device's clock as the earlier `closed`, is unknown instead of applied.
