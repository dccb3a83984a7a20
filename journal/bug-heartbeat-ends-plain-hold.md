# A heartbeat word ends the hold of a plain value (open)

- **Found by** a tester, connectors13-5. `alive` withdrew an `on_change` value whose row has no key.
- **Cause.** The [heartbeat words](bug-upgrade-invalidates-payloads.md) apply only in place of JSON.
- **Left to try.** Skipping them for a plain measurement too.
- **Test.** `test_only_a_heartbeat_keeps_an_unchanged_value`, an expected failure.
