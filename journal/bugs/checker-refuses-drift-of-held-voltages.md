# The checker refused correct variances of held voltages

**Found by** an independent tester of [the held voltages' drift](calm-weather-passes-for-certainty.md), which caused it.

**How it showed.** "doubted reading" for 7 of 48 correct estimates of the preset under `held`, and for 14 of 72 under `field,held`.

**Cause.** The estimator looks for a change at its start point, and the checker looked in the solution. The start point lacks the losses, and the errors that the transformers absorb.

**Fix.** The checker adds twice a subtree's losses to the residuals of its flow, and compares the held and the measured voltages without the branches' errors. The second change alone left 7 of 48 and 5 of 48. Both leave none.

**Cost.** The checker allows the larger variance in more subtrees. The estimator still takes large losses for a change, which only widens its error bars.

**Test.** `test_checker_accepts_a_drift_that_the_start_point_shows`.
