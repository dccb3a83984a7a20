# Five tests were loosened after they failed

Found by a review of the tests: K61, K63, K69, K71 and K73.

| Test | With the old limit | Now |
|---|---|---|
| Fault tests waited until the model was learned as exact | Passes. The wait dates from wider limits for inexact models, which are gone | `test_early_faults.py` injects faults from the first snapshot. The others keep the wait, because their limits are in sigmas, and are tighter after it. Requiring the exact model after the faults was tried and is wrong: in one run, estimates with late changes raised the learned tolerances for over a minute, which only widens the error bars |
| Traffic per worker, for a network four times as large | Messages grow 1.88 times and peers 1.85 times, within 2. Bytes grow 2.2 times, since a factor of the tree is quadratic in its border | The old limit is back beside the split ones. That for bytes is an expected failure. It costs capacity, not correctness, and was not fixed |
| The Python client's loading, 5e-7 | Cannot hold for a published flow, which is rounded to 1/256 σ by design | The same snapshot's stored readings are also estimated without rounding, against 5e-7. The client's value must still equal the JSON's bits |
| `MeasuredPlacementTest` allowed no move, with one seed | 8 moves in 60 runs of 200 reports, on other seeds. None broke the balance | That test stays. A second one takes 32 other seeds, and requires the balance at every report, and at most one move per two runs |
| The replayer's hit required every angle of every bus | Wrong under field conditions, where the readings do not determine them, so that no estimator scores a hit | Unchanged. The exact statement is the promise checker's `observability`, which compares every status with the reference's. A hit rate alone is no evidence for statuses |
