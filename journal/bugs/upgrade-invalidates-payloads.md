# Payloads that 0.2.0 read lost their values

- **Found by** black-box testing.
- **Symptom.** The heartbeat `alive` or an empty one ended an `on_change` hold. An unmapped reactive power `q` invalidated a row with numeric `good_values`.
- **Cause.** The fixes for [other payloads in place of JSON](null-object-keeps-hold.md) and [numeric qualities](numeric-short-quality.md) were too broad.
- **Fix.** Words that say that a device works are heartbeats. Listing the bad words instead would let an unknown error text renew a value for ever.
  A `q` that has had a fraction is no quality code, also when it later is an integer.
- **No fix is possible** for the rest, which has upgrade steps. An empty heartbeat equals the [withdrawal](empty-payload-keeps-hold.md), and 0.2.0
  skipped it without renewing the value. A `q` that has only been an integer equals a bad quality. The reproduction script thus has two of its three sensors back.
- **Tests.** `CollectorTest.TextHeartbeatRenewsAnUnchangedValue`, `ShortKeyThatHasHadAFractionIsNoQuality`. The rest has expected failures:
  `test_only_a_heartbeat_keeps_an_unchanged_value` and `test_integer_reactive_power_is_no_quality[False]`.

The unit tests of the fix fail with its lines reverted.
