# A gateway that restarts during a backlog holds an older sample (open)

- **Found by** a tester, connectors13-8. After a last will, its frames had 2000 kW instead of 50 kW.
- **Cause.** A copy has the [moved](bug-backlog-holds-oldest-sample.md) sample without its original time, so the newer samples precede it.
- **Left to try.** Keeping that time in the record.
- **Test.** `test_gateway_that_restarts_during_a_backlog_holds_its_last_sample`, an expected failure.
