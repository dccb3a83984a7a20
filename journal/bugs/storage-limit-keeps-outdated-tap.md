# The calibration's storage limit kept an outdated tap offset in force

**Found by** black-box testing.

**How it showed.** A tap moved every four rounds while its reported position was stuck. After six calibrations the offset no longer followed. Without its voltmeters, the bus was 0.962 ± 0.005 pu for 1.038.

**Cause.** Another offset counted as a mere improvement, which has half of the limit. And beyond the limit a proposal was dropped, even if it ended a finding.

**Fix.** The offset is part of a finding's key. Beyond the limit, the worker stores the calibration in force without the entries of the findings that the proposal ends or changes. That costs at most one more calibration per stored finding.

**Test.** `StorageLimitKeepsNoOutdatedFinding`, which fails without the fix.
