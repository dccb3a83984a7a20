# A slow PMU misses its estimates after a fallback to CFG-2

- **Found by** black-box testing.
- **Symptom.** With `configuration = 3` and a concentrator that sends only CFG-2 and has a latency of 200 ms, a PMU with a valid block every 8 s never
  delivers. 0.2.0 uses each block. Without that latency, the blocks were in time at a period of 2 s, but not of 1 s.
- **Breaks** "The last withheld block is delivered if the configuration is unchanged and arrives before the next snapshot" (docs/telemetry.md).
- **Cause.** Each block is [withheld until the next configuration](slow-pmu-always-withheld.md), and `Session::request_configuration` first
  requests CFG-3 twice. That takes 750 to 1,000 ms, so the block counts in `late_values`.
- **Fix.** After a fallback, a request asks for CFG-2, and an unchanged answer applies at once. A changed one withholds the PMUs that differ while CFG-3 is
  requested again. Before, a changed answer to the periodic request during the change bit was ignored.
- **The report's other suspicion** was right too: a concentrator that answers only while it is stopped was stopped after each block of a slow PMU. After the first such stop, the
  session treats it like an unsolicited stream, whose filler blocks bridge a minute. That costs the first block of each connection.
- **Tests.** `test_slow_pmu_delivers_after_a_fallback_to_configuration_2`, `FallbackTest`, `SlowPmuTest.DeviceThatAnswersOnlyWhileStoppedIsStoppedOnce`.

The unit tests of the fix fail with its lines reverted.
