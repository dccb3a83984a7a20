# A range export did not name skips

**Found by** an independent tester. In a table without the column `status`, such as `branches`, a skipped or expired snapshot was a row with only its ID.

**Fix.** Such a table gets `status` as its last column.

**Test.** `test_export_lists_a_range_of_only_skipped_snapshots`. **Cost.** Ten bytes per row.
