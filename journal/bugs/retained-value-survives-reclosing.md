# A retained value survives a reclosing that was never logged (partly open)

- **Found by** reading the code of an earlier fix.
- **Symptom.** A gateway that starts after the reclosing holds a retained value from before it, for up to `hold_s`.
- **Cause.** The opening was reversed before it was logged, so only the gateways that ran then know it.
- **Rejected, not built.** Taking the time of each retained state as a transition. A device that repeats its state with a new time
  would then end the retained holds of its island at every start.
- **Fix.** A gateway logs the unchanged state with the kind `reversed`, which every reader of the log takes as a transition. It costs one topology version.
- **Open.** If no gateway received the opening, the broker has only `closed` with a new time, exactly as for a device that repeats its state. No rule serves both.
- **Tests.** `test_restart_revives_no_value_from_a_reclosing_that_arrived_at_once`, `SwitchReconcilerTest.ReversedStateIsLoggedOnceUnlessTheLogHasIt`.
  `KnownHoldLimitTest.RetainedValueFromBeforeAnUnloggedReclosingIsNotHeld` is the expected failure.

The unit tests of the fix fail with its lines reverted.
