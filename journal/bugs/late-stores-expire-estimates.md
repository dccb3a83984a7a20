# Stores that started late made an upgraded cluster expire too much

Found by reading, and shown by a black-box test, whose stores started 15 s after the other nodes.

[The scan for the gaps of earlier releases](outage-before-upgrade.md) let expiry resume after 16 failed reads, so that a lost archive could not fill the stores.
An outage of the stores gives the same failures, and the earlier outages then counted toward the retention.

The limit is deleted. `advance_expiry` now applies a retention only if the oldest retained time is after all unscanned records, where no unlisted gap can change it.
So no failed read expires anything, and a lost archive does not stop expiry for ever.

Cost: with a lost archive of an earlier release, the stores hold up to twice the retention once, and a shorter retention frees space only after that many new estimates.
`LostArchiveDoesNotPreventExpiry` therefore expects the expiry one estimate later, and now also checks that nothing expires before.

Test: `FailedReadsExpireNothingWithinTheRetention` in `tests/unit/protocol/retention_test.cpp`.
