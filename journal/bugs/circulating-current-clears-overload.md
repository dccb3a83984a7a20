# The alarm of a circulating current cleared when its sensor stopped

**Found by** black-box testing. It came with cbc2bb5a.

**How it showed.** A closed tie joined two transformers, one with a wrong tap. Only a line's flow sensor showed the circulating current. When it stopped, 9 of 48 such alarms cleared, at a true loading of 1.15 or 1.5 and a published one of null.

**Cause.** By reading the code: the exposure counted as complete, and so decided on the undetermined loading, although it did not cover the circulating flow.

**Fix.** a41bc1a5 reverted cbc2bb5a, which reopens [the bug that it had fixed](small-meter-holds-overload.md).

**Test.** `LossOfTheSensorOfACirculatingCurrentDoesNotClear`, which fails before the revert. The reproduction case passes on a cluster after it.
