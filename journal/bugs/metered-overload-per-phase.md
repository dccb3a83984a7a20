# Per phase, an overload that only meters show was insignificant (review-4)

**Found by** an independent review of the code.

**How it showed.** A transformer at 3.2 times its rating, with one meter beyond it, had a `loading_sigma` of 0.60 per phase, and 0.15 balanced. At 1.35 it was 0.30 against 0.03. No alarm could be confirmed.

**Cause.** The [rule for such meters](metered-overload-raises-no-alarm.md) was skipped per phase.

**Fix.** It applies in both modes, and gives 0.16 and 0.03. A tree's sum of injections is incomplete where a load or a coil joins two phases, so only the second solution limits the sigmas above those.

**Cost.** A second solution of a per-phase feeder that has an insignificant overload.

**Tests.** `test_overload_that_one_meter_shows_is_significant_per_phase`, and the one after it.

**Review.** An independent tester overloaded lines by one load between two phases of IEEE 13 and 123. 32 of 51 overloads are significant, against 4 before, and no loading misleads.
The price is that of the balanced rule: if that load's lone meter reads 2 to 8 times too high instead, a loading is over 6 σ off in 21 of 40 cases, against 5.
