# The calibration kept a repaired tap or shunt

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** After a physical repair, the entry and the finding stayed for 40 windows or more instead of 3. A tap that became wrong was listed as late.

**Cause.** Each pass absorbs the change, so no residual moves. In a window's χ², two rejected voltmeters cost only 32, so the averages did not start anew.
A shunt that is calibrated as disconnected also has no sensor rows, so its own sensor could not show the repair.

**Fix.** Each window is also solved with the fault probabilities of taps and shunts, and with listed shunts at their reported status. If it newly rejects a state in force, the averages start anew.
The next candidate's entry for that element is taken by itself. The cost is one more solve per window, or two if the model changes.

**What failed.** Testing a listed shunt at its calibrated status fixed the tap, but not the shunt.

**Result.** Repairs and onsets are in force after 3 windows. Of the reproduction's random networks, 5 of the first 37 kept a finding before, and none does now.

**Tests.** `test_finding_follows_an_unreported_tap_change_within_three_windows` and `test_finding_of_a_measured_shunt_ends_within_three_windows_of_its_repair`.
