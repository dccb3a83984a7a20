# Changed protocols and estimates kept the version numbers of 0.4.0

**Found by** an independent tester, who upgraded clusters of f6a69a79.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A rolling upgrade put the new worker into a crash loop | The messages had changed, but not the protocol's version | It is 5, so the releases refuse each other, and the changelog says to upgrade all machines at once | The transport's test of versions |
| 9 of 26 audits called intact estimates mismatched | The hypotheses had changed, but not `kEstimatorVersion` | It is 5, so those audits get 409 with the release | `test_audit_of_an_estimate_of_an_earlier_release_names_that_release` |
| `calibration rollback` kept and froze the calibration that it should undo | The first round after the upgrade stores the same corrections with their areas, as an update | The command skips updates whose calibration equals the previous version's. That costs two downloads of it | `test_rollback_undoes_the_last_update_that_changed_a_correction` |

The first two were written while f6a69a79 was not yet a release, and then became part of the next one.
