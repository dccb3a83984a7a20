# The upgrade changed a tap that was outside its range

**Found by** black-box testing, in the [fix of the corrected range](corrected-tap-range-moves-tap.md). Never released.

**How it showed.** The upgrade's own activation changed a file's `tap_pos` from 7 to 2, so a later correction of the range kept 2.

**Cause.** A model that 0.2.0 compiled has the clamped position, which now looked like a changed state.

**Fix.** Decoding takes the position from the transformer's stored attributes, which both releases keep unclamped.

**Test.** `ModelTransitionTest.UpgradeRetainsNoTapThatTheCompiledModelHasClamped`.

**Cost.** None.
