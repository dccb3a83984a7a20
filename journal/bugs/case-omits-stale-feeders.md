# An exported case did not say which feeders were stale: fixed

**Found by** black-box testing. The documented command estimated the stale feeders without their readings, and fresh buses differed by up to 1.2e-3 pu.

**Cause.** `gridse estimate` needs `--stale-feeder`, but neither the case nor the manual named the feeders or the option.

**Fix.** `sym_output.json` lists the wholly stale feeders, and the manual has the option. No cost. Since 0.4.0 it also lists the stale zones, for `--stale-zone`.

**Test.** `AreaOverloadTest.ExportedCaseListsTheStaleFeeders`. `StalledZoneCaseTest.PartlyStaleFeederIsRecomputedExactly` was an expected failure until then.
