# Estimates expired before they were aggregated

An independent tester (operations-1) upgraded a 0.3.0 cluster, or restored its backup, with a shorter retention. 60 of 81 estimates gave 410 and were in no aggregate.

Without a cursor in etcd, the coordinators took the expiry limit to be infinite, so that the roles' tests, which have no aggregator, could expire. The first commit then
came before the first cursor. An absent cursor now means that nothing is aggregated, and those tests write one.

That would have blocked expiry for ever in a log whose first archive is lost, because the aggregator could not find its start. It now starts at the first retained estimate, or after an accepted loss.

## Full stores (operations-9)

Expiry waits for the aggregates, and those waited for space, so a shorter retention freed nothing. The blobs of aggregates may now use half of a store's reserve. An interval takes
under 1% of the space that its estimates free. Letting estimates expire unaggregated on a full disk was the alternative, and loses data without asking.

Cost: one field of `Blob` in the protocol. Tests: `NothingExpiresBeforeTheAggregatesHaveACursor` and `FullStoresSaveAggregatesSoThatEstimatesExpire`.
