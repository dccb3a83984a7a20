# A loss of meters at an activation cleared an alarm

**Found by** black-box testing. It came with 0e6aed3f.

**How it showed.** The meters of a feeder stopped at an activation that divided all specified powers by 10 or more. Its undervoltage alarm cleared at a true 0.907 pu. Release 0.2.0 clears it too.

**Cause.** By reading the code: the factor for the stored load ratio came from an estimate without a measured load.

**Fix.** a41bc1a5 reverted 0e6aed3f, which reopens [the bug that it had fixed](partial-power-correction-holds-alarm.md).

**Test.** `LossAtAnActivationOfSmallerPowersDoesNotClear`, which fails before the revert. The reproduction case passes on a cluster after it.
