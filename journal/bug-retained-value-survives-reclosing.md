# A retained value survives a reclosing that was never logged (open)

- **Found by** a developer, from the code of the fix for connectors8-6. A unit test shows it; it was not run on a cluster.
- **Symptom.** A gateway that starts after the reclosing holds a retained value from before it, for up to `hold_s`.
- **Cause.** The opening was reversed before it was logged, so only the gateways that ran then know it.
- **Rejected, not built.** Taking the time of each retained state as a transition. A device that repeats its state with a new time
  would then end the retained holds of its island at every start.
- **Left to try.** Logging a reversed transition, so that a later gateway can read it.
- **Test.** `KnownHoldLimitTest.RetainedValueFromBeforeAnUnloggedReclosingIsNotHeld`, an expected failure.
