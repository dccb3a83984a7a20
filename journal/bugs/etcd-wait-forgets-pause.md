# A request that waited through a pause, and then for etcd, restored older alarm settings

**Found by** black-box testing.

**How it showed.** A `PUT` waited in a paused gateway, while a later one set `loading_limit` to 0.8. The gateway resumed without etcd for 2.5 s, and then restored the limit of 2.

**Cause.** The request asked for the last pause when its update was applied. The gateway forgets a pause after 2 s.

**Fix.** The request keeps the pause from its arrival.

**Test.** `RequestThatWaitedInAPausedGatewayAndThenForEtcdDoesNotRestoreOlderSettings`, which fails without the fix.
