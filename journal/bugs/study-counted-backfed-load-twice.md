# A study counted the loads on a backfed phase twice

**Found by** an independent tester (review5-1). Release 0.4.0 has it.

**How it showed.** With one fuse open before a delta load, a study without changes was 0.021 pu below its estimate, and listed six violations.

**Cause.** The base case had the voltage 0 and no current on backfed conductors, and the estimate had attributed their power to the other loads. The study's power flow then added the backfed loads as impedances.

**Fix.** The base case solves backfed conductors from the model, like other buses without an estimate. The shunts at their border cancel the difference.

**Test.** `test_study_starts_from_an_estimate_with_a_backfed_phase`.

**Cost.** None in formats. The time was not measured.
