# A pending rollback overrode a change that confirmed a reset tap

**Found by** black-box testing.

**How it showed.** An activation had reset a tap to 2. While a rollback was pending, an operator reported position 2. The rollback then moved the tap to 9.

**Cause.** The coordinator kept only the taps whose position differed from that at the activation.

**Fix.** Its planner records the last version that has set each tap, and compares that with the [version of the restored states](rollback-restores-outdated-states.md).

**Test.** The third case of `ChangeWhileTheModelLoadsOverridesTheRestoredPosition`. It needs the new parameter, so only the reproduction script was seen to fail without the fix.
