# An accepted loss was forgotten

Found by an independent tester. After `accept-loss`:

| Symptom | Cause | Fix |
|---|---|---|
| A restored cluster had the problem again, and stopped aggregating | The checkpoint omitted the keys | It has them |
| Every `backup create` and `verify` exited with 1, for lost aggregates for ever. That hides real failures | The commands did not know the acceptance | They only warn of a blob that the cluster did not return and whose snapshot or block is accepted. A blob that the backup had and lost still fails |
| Once the estimates had expired, the aggregates lacked their values and the status named no range | It listed only what a scrubber currently finds unreadable | It warns of each accepted range until its aggregates expire |

Cost: a warning that lasts as long as the aggregates, by default for ever, also if the range was aggregated before its loss. `missing_blobs` has a new field.
A lost permanent blob, or a lost page of blocks, still fails each backup.

Tests: `AcceptedLoss*` and `RestoreKeepsAcceptedLossesAndThePointMapsModels` in `backup_test.cpp`, and `AcceptedLossIsNamedAlthoughNothingIsUnreadable`.
