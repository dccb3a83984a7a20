# An invalid sample after a last will discarded the rest of a backlog

- **Found by** black-box testing. The samples were in order, and none was held.
- **Cause.** The invalid sample was [moved](backlog-holds-oldest-sample.md) too, but only a value's original time was compared.
- **Fix.** [Every record has that time](copy-during-backlog.md). A withdrawal that ends a newer value takes that value's, so that no older sample replaces it. No cost.
- **Tests.** `test_last_sample_of_a_backlog_is_held_after_a_last_will[invalid_sample]` and `CollectorTest.InvalidSampleDoesNotDiscardTheRestOfABacklog`. Both fail without the fix.
