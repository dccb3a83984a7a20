# A paused gateway restored older alarm settings

**Found by** black-box testing.

**How it showed.** A `PUT /v1/alarms/settings` without `version` waits in a paused gateway. The client repeats it elsewhere, and later sets other limits. The gateway resumes and applies the old request.

**Cause.** Such a request has neither an ID nor an age.

**Fix.** The settings record the cluster time of their last change. A gateway notices its own pauses as gaps in the cluster time between its ticks. For 2 s of running time after one, it refuses a request without
`version` if the settings changed during the pause.

The rule of the topology log, to stamp each request with the state of a few seconds ago, does not fit: without IDs it would refuse the second of any two quick changes.
Requiring `version` would break the documented `curl` command.

**Test.** `AlarmsTest.RequestThatWaitedInAPausedGatewayDoesNotRestoreOlderSettings`.

**Cost.** A new request in those 2 s gets 503 too. Only `version` protects against a delay in the network or in a proxy.
