# An activation that scales only some specified powers holds or clears an alarm

**Found by** black-box testing. It is the remainder of [that fix](activation-holds-alarm.md). Release 0.2.0 clears the alarm after the recovery.

**How it showed.** During an undervoltage in a half-metered feeder, an activation tripled the specified powers of the unmetered loads. The alarm stayed active after the supply had recovered, although no reading was lost.
If all specified powers were tripled, it cleared.
In a unit test that scales a random half of the powers by 1/6 to 6, the alarm's state after the recovery is wrong in 62 of 200 seeds. If the meters turn to pseudo values instead, the alarm clears during its violation in 5.

**Cause.** The stored load ratio and exposures refer to the earlier nominal powers. `convert_to_nominal_powers` converts them only if all of those scale alike.

**Attempt, reverted.** In 0e6aed3f an alarm kept its model's version. In the first estimate of a later model, the gateway computed each exposure with the specified powers of both, and shifted the stored one so that its growth stayed the same.
That passed the tests below. But the result depended on that one estimate, and the load ratio was never lowered. So it broke four cases with a common factor, which the earlier conversion handles:
[halved powers](halved-powers-hold-alarm.md), [a loss at the activation](loss-at-activation-clears-alarm.md), [a rollback of small powers](rollback-keeps-load-ratio.md) and [a rollback during a loss](rollback-during-loss-holds-alarm.md).
One of them needs no lost reading, and one clears an alarm during its violation, so a41bc1a5 reverted it.

**Rejected, by reasoning.** Exposures in absolute power: the priors of the unmetered loads triple too, so the absolute exposure grows without a loss.
Scaling the stored exposure by the quotient of the two would shrink the growth of a loss that coincides with lower powers.

**Not tried.** The common factor where it applies, and the conversion of 0e6aed3f elsewhere.

**Tests, expected to fail.** `test_alarm_clears_after_an_activation_has_corrected_specified_powers[2]`, `UnequallyScaledPowersHideNoRecovery` and `UnequallyScaledPowersHideNoLoss`.

**Fixed in 0.4.0** by [kept causes](../kept-causes.md).
