# The previous backup's plans keep expired estimates on a full disk (fixed in part)

Found by a tester, core11-4, and caused by [an earlier fix](bug-full-disk-breaks-previous-backup.md). It kept every segment up to that of the previous plans, so a failed run's expired estimates
in those could make each later `create` fail.

Only the segments that the previous checkpoint refers to are kept now. The tester's script still fails, because its estimates are in the plans' own segment.

| Option for that segment | Verdict |
|---|---|
| Undo the earlier fix | Destroys the only backup |
| Delete it, and write the plans again | A crash between the two does the same |
| Write a smaller segment and rename it | Must replace a log and its index together, on a full disk. Not built |

Test: `test_failed_run_near_the_expiry_of_the_previous_plans_is_deleted`. One case failed before, and the other is an expected failure.
