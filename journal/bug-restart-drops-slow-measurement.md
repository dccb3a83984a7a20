# A restarted gateway does not wait for a slow point without a hold (open)

- **Found by** a tester, connectors12-4.
- **Cause.** It has not learned the point's interval, as in 0.2.0. The wait for a silent meter hid that, until [copying](held-value-replication.md) replaced it.
- **Left to try.** Copying the intervals too.
- **Test.** `KnownHoldLimitTest.RestartedGatewayWaitsForASlowPoint`, an expected failure.
