# An outage from before the upgrade counts toward the retention (open)

A tester (operator4-4) upgraded a cluster of 0.2.0 with 10 s of estimates around an outage, and set `25s`. Half of the estimates expired, as they would in 0.2.0.

Only commit records of 0.3.0 [list the gaps](bug-retention-after-outage.md). Two fixes were considered and not built. Counting the whole earlier history as
one gap can double the stores' size. Finding the gaps needs a read of the whole retained commit log, during which nothing may expire. The manual states the limit.

Expected failure: `test_outage_before_the_upgrade_does_not_count_toward_the_retention`.
