# A switching during a broker outage was copied on every tick

- **Found by** black-box testing. With 10,000 held points, a gateway used 0.23 cores instead of 0.05 until the broker returned.
- **Cause.** The [first fix](switching-time-not-copied.md) stamped a switching with the source's progress, which stands still during an outage, and which the next request selects from.
- **Fix.** It is stamped with the gateway's time, and a request selects switchings from the time of the previous reply.
- **Cost.** One more time per point, request and reply.
- **Test.** `HoldScenarioTest.SwitchingDuringACommonOutageIsNotCopiedRepeatedly`, which fails without the fix.
