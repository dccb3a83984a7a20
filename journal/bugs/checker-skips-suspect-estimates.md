# The checker did not solve suspect estimates that a change was too late for

Found by a review of the checker, K65. The exemption covered 253 estimates of the last run on separate machines, and hid 8 that lacked calibration entries.
Those are the estimates in which a torn snapshot is most likely.

The reason given was that contradictory readings have no defined estimate. They have one: the optimum of the listed rows. The checker now solves them by default.

| Run, 800 buses | Estimates with a late change | Beyond a limit |
|---|---|---|
| Exact model, kills and pauses | 12 | 0; the worst voltage at 53% |
| Field conditions, four machines, two areas, 132 faults | 40 | 2 voltages, by 11% and 16% |
| `gridse estimate` under field conditions, each snapshot with the previous switch states, three seeds | about 60 | 4 comparisons; in one, all 800 angles by six times the limit |

So the strict check fails without any fault, by the error of one pass. **That is open.** `test_contradicted_topology.py` shows it as an expected failure.

A test whose timing is random cannot depend on that error, so the fault tests pass `--skip-contradicted`. To keep a mix of snapshots or versions from hiding there,
the final reader now audits every suspect estimate, which compares bits. A wider limit for these estimates was rejected: any number would be fitted to these runs.

Test: `test_suspect_estimate_that_a_change_was_too_late_for_is_solved` plants another snapshot's zone in such an estimate.
