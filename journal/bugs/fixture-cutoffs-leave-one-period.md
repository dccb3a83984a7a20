# The release fixtures' cutoffs left 100 ms to publish a first estimate

`test_only_new_estimates_withhold_an_undetermined_link_flow` failed on a loaded machine: "the estimate was not committed before the cutoff".
A snapshot without frames is skipped early at the factor cutoff plus three resend intervals. With the fixtures' cutoffs that was after the commit cutoff of 7,000 ms,
so the next snapshot had one period for its manifest and commit, and was published after 6,909 ms.

The fixtures' factor cutoff is now 2,750 ms instead of 3,500, and that snapshot is published after 4,908 ms. The commit cutoff and all assertions are unchanged.

The product's early skip now comes at most halfway from the factor cutoff to the next snapshot's commit cutoff. That changes nothing with the default cutoffs of any period.
Cost: with such cutoffs, a twin's attempt of which this coordinator knows nothing has less time before the skip.

Test: `FaultToleranceTest.FirstSnapshotAfterAPauseHasMoreThanAPeriodToCommit`.
