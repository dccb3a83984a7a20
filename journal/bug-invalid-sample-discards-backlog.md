# An invalid sample after a last will discards the rest of a backlog (open)

- **Found by** a tester, connectors13-3. The samples were in order, and none was held.
- **Cause.** The invalid sample is [moved](bug-backlog-holds-oldest-sample.md) too, but `order_after_withdrawal` ignores `moved_record` after a withdrawal.
- **Left to try.** Comparing with its original time there too.
- **Test.** `test_last_sample_of_a_backlog_is_held_after_a_last_will[invalid_sample]`, an expected failure.
