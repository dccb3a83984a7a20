# A heartbeat word ended the hold of a plain value

- **Found by** black-box testing. `alive` withdrew an `on_change` value whose row has no key.
- **Cause.** The [heartbeat words](upgrade-invalidates-payloads.md) applied only in place of JSON.
- **Fix.** They are no value of a plain measurement either. For a status they remain an unknown state. No cost.
- **Tests.** `test_only_a_heartbeat_keeps_an_unchanged_value` and `CollectorTest.TextHeartbeatRenewsAPlainValue`. Both fail without the fix.
