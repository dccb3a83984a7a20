# An activation that raised only some specified powers held an alarm

**Found by** a tester, core10-4. It is the remainder of [that fix](bug-activation-holds-alarm.md). Release 0.2.0 clears the alarm.

**How it showed.** During an undervoltage in a half-metered feeder, an activation tripled the specified powers of the unmetered loads. The alarm stayed active after the supply had recovered, although no reading was lost.

**Cause.** The stored load ratio and exposures refer to the earlier specified powers, and were converted only if all of those scaled alike.

**Fix.** An alarm keeps its model's version. In the first estimate of a later model, the gateway computes each exposure with the specified powers of both, and shifts the stored one so that its growth stays the same.
The sums of the nominal powers are gone.

**Rejected, by reasoning.** Exposures in absolute power: the priors of the unmetered loads triple too, so the absolute exposure grows without a loss.
Scaling the stored exposure by the quotient of the two would shrink the growth of a loss that coincides with lower powers.

**Tests.** `test_alarm_clears_after_an_activation_has_corrected_specified_powers`, `UnequallyScaledPowersHideNoRecovery` and `UnequallyScaledPowersHideNoLoss`, which fail without the fix.

**Cost.** After an activation, one evaluation reads the earlier model's plans and solves the exposures three times; that was not timed. The load ratio is never lowered, so a later loss weighs more after a model that raises all powers.

**Open.** If readings are lost in that first estimate and some powers are lowered, a part of the loss's growth stays after their return. `LossDuringTheActivationHidesNoLaterRecovery` is the expected failure.
