# Delayed alarm settings replaced a later request that changed nothing

**Found by** black-box testing.

**How it showed.** A `PUT /v1/alarms/settings` timed out at a paused gateway. The operator sent the former settings to another gateway and got 200. After the pause, the first request applied.

**Cause.** Only a request that changed the settings [recorded its arrival](partition-restores-settings.md).

**Fix.** Every accepted request records it, unless a later one has.

**Test.** `AlarmsTest.RequestThatChangesNothingOvertakesAnEarlierOne`.

**Cost.** One etcd write for such a request.
