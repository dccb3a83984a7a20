# Held meters cleared an overload that contradicted pseudo values

**Found by** black-box testing, in one of about 240 random networks.

**How it showed.** Load meters showed an overload against pseudo flows and voltages. When the same meter values were held, the alarm cleared at a true loading of 1.40.

**Cause.** The estimator gives held powers a common error of 25%, so it then follows the pseudo flows. The exposure weighted them as fresh readings, which made that shift look small: 0.07 where the loading had fallen from above 1 to 0.45.

**Fix.** A held value keeps the estimator's weight in the linearization. It still has no error of its own.

**Tests.** `test_held_meters_that_pseudo_flows_outweigh_do_not_clear_an_overload` and `HoldingTheMetersThatContradictPseudoValuesDoesNotClear`, which fail without the fix.
Of the latter's 600 seeds, 131 cleared the alarm before, and none does now.

**Open.** In 4,800 seeds, one of the 1,273 estimates that hide the violation still clears. Its violation stores a shift of 0.86, and the later estimate has 0.62, so nothing has grown.
By reasoning, the estimator had widened the pseudo flows during the violation, which no result records. The shift also follows from the residuals of the other rows, but those of fresh injections are not known.
`ShiftThatTheViolationHadTooDoesNotHideIt` is the expected failure.

**Fixed in 0.4.0** by [kept causes](../kept-causes.md).
