# A study did not start from the estimate's own powers

**Found by** an independent tester (workflow-1, 2, 3, 9 and 10). Release 0.4.0 has it.

**How it showed.** Without load meters, an opened switch kept its current, 35 undervoltages were missed, and `power_flow.json` had twice the true load. Disconnecting generators raised the voltage by 65 sigma. A tap that the estimate had found wrong was applied twice.

**Cause.** The base case used the published flows, which omit those that rest on priors, and equal shares of a bus's power. It substituted specified powers, and shunts hid the difference. The error of a transformer outlasted a new tap position.

**Fix.** It uses all stored currents, divides a bus's power by the priors, and moves contradicted taps. A study has [its own error bars](../study-error-bars.md). A backfed load has its estimated power.

**Test.** The last five tests of `test_studies.py`, which fail on 0.4.0, and `test_study_coverage.py`.

**Cost.** A study takes nearly three times as long. No stored format changes.
