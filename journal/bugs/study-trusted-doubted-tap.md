# A study trusted a tap position that the estimate doubted

**Found by** an independent tester (review5-2).

**How it showed.** A tap was one step off, and one voltmeter on the high side contradicted it. A study of the true position was 0.017 pu and 56 sigma off at 69 buses, without an assumption.

**Cause.** Only a rejected or calibrated tap moved in the base case. Any other error of the ratio was the same before and after the change, so it cancelled in the error bars.

**Fix.** If the update sets a tap that has a `tap_position` cause, or a ratio error above a quarter step and twice its tolerance, that size is a further error after the change, and an assumption names the transformer. The same study is now 2.0 sigma off.
Adding the difference of the sigmas of both sides was rejected on paper: it would widen every tap study without a voltmeter on the high side. There a wrong tap moves no reading (K110), and the study stays one step off.

**Test.** `test_doubted_tap_position_widens_the_error_bars_of_its_change`.

**Cost.** None in formats. The sigmas of a study of an undisputed tap are unchanged.
