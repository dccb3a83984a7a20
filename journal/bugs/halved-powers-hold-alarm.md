# An activation that halved the specified powers held an alarm

**Found by** black-box testing. It came with 0e6aed3f.

**How it showed.** During an undervoltage in a half-metered feeder of ten loads, an activation halved all specified powers. The alarm stayed active after the recovery to 0.970 pu, although no reading was lost.

**Cause.** Not traced to a term. The conversion of the exposures used one estimate, which had withheld the buses in each observed case.

**Fix.** a41bc1a5 reverted 0e6aed3f, which reopens [the bug that it had fixed](partial-power-correction-holds-alarm.md).

**Test.** `ActivationThatHalvesThePowersHidesNoRecovery`, which fails before the revert. The reproduction case passes on a cluster after it.
