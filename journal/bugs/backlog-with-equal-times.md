# Of two samples with one time after a last will, the first is held

- **Found by** black-box testing. The estimates used 2000 kW instead of 50 kW.
- **Cause.** Only a strictly newer sample replaces a [moved](backlog-holds-oldest-sample.md) one.
- **Fix.** An equal time replaces it too, at no cost.
- **Test.** `test_last_sample_of_a_backlog_is_held_after_a_last_will[equal_times]`, which failed before.
