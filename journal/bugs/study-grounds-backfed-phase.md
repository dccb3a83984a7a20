# A study showed a backfed phase as de-energized

**Found by** an independent tester.

**How it showed.** With one end of a switch open, a study without changes had `deenergized` and 0 pu for conductors at 0.2 to 0.7 pu.

**Cause.** The open end of a branch is a conductor that no plan has. The base case fixed it at 0, which grounded the backfed phase through the branch.

**Fix.** Such an end is solved like the backfed conductors.

**Test.** `test_study_starts_from_an_estimate_with_a_backfed_phase[one_open_end]`.

**Cost.** None.
