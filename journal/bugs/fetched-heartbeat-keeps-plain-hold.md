# A fetched heartbeat kept the hold of a plain value that had been withdrawn

- **Found by** black-box testing. The meter retained `offline` and then `online` during a gap of both gateways.
- **Cause.** [Skipping heartbeat words](heartbeat-ends-plain-hold.md) also skipped a fetched one, although it shows that the retained value has been replaced.
- **Fix.** Only a live one is skipped.
- **Cost.** A meter that retains its heartbeat loses its hold at a gap of all gateways, as before that change.
- **Test.** `HoldScenarioTest.HeartbeatThatReplacedAPlainValueDuringAnOutageEndsItsHold`, which fails without the fix.
- **Open.** On a JSON topic the value stays held, as in 0.2.0. The broker has only the heartbeat, which looks the same without a last will before it.
  Not attempted: ending the hold there too would lose the value of each meter that retains its heartbeats. `LastWillThatAHeartbeatReplacedDuringAnOutageEndsAJsonHold` is the expected failure.
