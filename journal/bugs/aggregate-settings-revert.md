# A copied file reverted the aggregates' retention, and another interval rewrote a row

Found by independent testers (operations-2, operations-3, workflow-6).

## The settings

Whichever gateway merged a block applied its own file, so a disk replacement or a repeated option of `gridse up` let 10 of 10 aggregates expire.

| Option | Verdict |
|---|---|
| One entry per gateway, and the longest applies, as for `retention` | A value that grows with the cluster, and hundreds of writers |
| The coordinators record it | The manual of 0.4.0 has the operator edit the gateways' files |
| **One record. A value that keeps more applies at once; one that keeps less needs the confirmation, or is the first change of the site's initial value** | Chosen |

The interval follows the same rule, since a longer one loses detail and all areas should use one. Each write of an area's state compares the record's revision.
A block expires by the longest retention under which any of its intervals was saved.

## The length of a row

A longer interval started before the cursor, reads merged equal starts, and responses gave the present length for all rows. An interval now starts no earlier than
the complete time, and its bucket stores its length.

Rows of 0.4.0 have none, and the setting may change with the upgrade or the restore. Their length follows from the state: the merge time is 144 intervals after the first start, and otherwise
every stored time is a multiple of it. A row from before a change under 0.4.0 is bounded by the next start and by its number of samples, so it is exact only if no snapshot was skipped.

Cost: about 3 bytes per interval and bucket, one etcd key, and a confirmation for sites of 0.4.0.

Tests: `AnotherIntervalChangesNoRowAndCountsEachEstimateOnce`, `OutdatedFileNeitherShortensTheRetentionNorLengthensTheInterval`, `test_site_files_do_not_undo_the_aggregate_settings`,
`test_repeated_options_do_not_undo_edited_aggregate_settings` and `test_rows_of_release_0_4_0_keep_their_length_under_another_interval`.

## A shorter retention together with the upgrade

A second tester lost all 1,600 rows that 0.4.0 had saved under `forever` and not yet merged, because its state has no expiry for them. That expiry now follows from the last merged block.
If the newest page has none, as in the first 144 intervals, the former retention is unknown and that one block is kept for ever, which costs 85 MB at 40,000 buses.

Tests: `ShorteningAtTheUpgradeSparesTheEarlierIntervals` and `IntervalsOfRelease040KeepTheRetentionOfTheLastMergedBlock`.
