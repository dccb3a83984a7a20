# A restarted gateway did not wait for a slow point without a hold

- **Found by** black-box testing.
- **Symptom.** A meter reported every 12 s with 300 ms of latency. After a restart, 3 of 4 buses were unobservable in its snapshot.
- **Cause.** The gateway had not learned the point's interval, as in 0.2.0. [Copying held values](../held-value-replication.md) deleted the rule that covered this.
- **Fix.** The transfer of held values also copies the last two snapshots of each expected slow point. The last one is needed too, or the next interval would count from the restart.
- **Rejected.** The deleted rule took the whole wait for every missing point of a source while any of its points was slow.
- **Cost.** A broker without holds is polled too during an outage. At first a second transfer did this, which doubled the requests of the others. A restart no longer clears the interval of a point that has just stopped: it is awaited for three more intervals.
- **Tests.** `SlowPointTest.RestartedGatewayWaitsForASlowPoint` restarts two gateways at random, and fails without the fix. It replaces an expected failure with one gateway,
  which cannot tell a slow point from a stopped one. `RestartedGatewayDoesNotCopyTheIntervalOfAStoppedPoint` checks that the wait still ends.
- **Second reading.** The replacement is justified, and checks every one of 600 periods on both gateways. It fails if the interval is not merged. A restart of the only gateway, or of both at once, still loses the interval and no longer has a test.
