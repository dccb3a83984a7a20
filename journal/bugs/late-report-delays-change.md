# A late report delayed the change before it

Found by black-box testing. A breaker sent `open`, directly followed by a `closed` from 30 ms earlier. No gateway logged the opening until the next report.

A [contradicted report](gateway-reverts-older-report.md) overrode no reported change, because another gateway may have derived that from the
out-of-order report. A change that was recorded before the contradicted report was made cannot be that one, and is now overridden.

Test: `SwitchReconcilerTest.LateReportDoesNotDelayTheChangeBeforeIt`. In `ContradictedReportDoesNotRevertAnotherGatewaysChange`, the change was
recorded 59 s before the report that precedes its cause. It now has a possible time, and the same checks.
