# The payload `false` counts as a heartbeat

- **Found by** black-box testing. As a last will in place of JSON it kept 2 MW held, while `False` ended the hold.
- **Cause.** `is_heartbeat` accepts every sample with a value, which a boolean has.
- **Fix.** `false` is no heartbeat.
- **Test.** `test_only_a_heartbeat_keeps_an_unchanged_value`, which failed before.
