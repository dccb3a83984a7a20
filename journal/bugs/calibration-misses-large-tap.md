# A tap three steps off became a ratio error, without a finding

**Found by** black-box testing.

**How it showed.** Every estimate named the tap, but `gridse calibrate` listed nothing, and the corrected network changed `u1` in place of `tap_pos`.

**Cause.** A tap's fault had the size of one step, so the mean estimate rejected the voltages in its place. `trust_agreeing_voltages` then put the error into the ratio.

**Fix.** None was needed in the calibration once the pass allows a tap anywhere in its range. Rounding a large `ratio_error` to steps would have hidden that cause.

**Test.** `test_tap_that_is_many_steps_off_is_listed`. **Cost.** None.
