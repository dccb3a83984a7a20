# A gateway that restarted during a backlog held an older sample

- **Found by** black-box testing. After a last will, its frames had 2000 kW instead of 50 kW.
- **Cause.** The original time of a [moved](backlog-holds-oldest-sample.md) sample was kept beside its record, so a copy lacked it, and the newer samples preceded it.
  A fetched newer sample lost against the moved one too.
- **Fix.** The record has the sample's time. It orders later samples, fetched ones, and the values of two gateways.
- **Cost.** One more time per record, and two fewer per point.
- **Tests.** `test_gateway_that_restarts_during_a_backlog_holds_its_last_sample`, `HoldScenarioTest.RestartedGatewayHoldsTheLastSampleOfABacklog` and
  `CollectorTest.FetchedLastSampleOfABacklogReplacesAnEarlierOne`. Each fails without the fix.
