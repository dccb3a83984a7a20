# A gateway that was cut off from etcd restored older alarm settings

**Found by** black-box testing.

**How it showed.** A `PUT /v1/alarms/settings` without `version` timed out on a gateway that was cut off for a second. The client repeated it elsewhere, and then set another limit. The first request then replaced that.

**Cause.** The [earlier fix](paused-gateway-restores-settings.md) covered the wait before the gateway reads a request, but not the wait after it.

**Fix.** The settings record when their request arrived. A request without `version` gets 503 if it arrived before that. Recording the time of the write instead would refuse the second of two requests in one gateway's queue.

**Tests.** `AlarmsTest.RequestThatWaitedForEtcdDoesNotRestoreOlderSettings` and `ConcurrentSettingsOnOneGatewayApplyInOrder`.

**Cost.** Of two simultaneous requests on different gateways, one may get 503.
