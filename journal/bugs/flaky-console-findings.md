# The console's test of findings failed on a loaded core

**Found by** a run of the console's tests on one core. Five further runs on loaded cores all failed.

| Failure | Cause | Fix |
|---|---|---|
| No estimate in 60 s, four times | The test calibrated in real time, with 14 nodes at a period of 100 ms. The starved etcd members kept no leader | It uses the stored calibration of the fixture of 0.2.0, with one etcd member and one snapshot |
| `KeyError: 'finding_count'`, once | It read an error response as a result | The console's tests read JSON with `exchange_json`, which repeats a request after 503 and fails on other errors |

One node per role with long cutoffs was not enough: two runs of two had no finding in 60 s.

The test now also requires an empty list before the calibration, and no notice before the freeze. `cluster/test_calibration.py` still covers the live calibration.

The test of a lost reply now waits for its route handlers before it removes them. A pending one had failed with "Route is already handled".
