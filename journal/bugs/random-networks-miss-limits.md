# `random_networks.py` fails on its default sample

**Known** as K16. **Open**, apart from an error of the checker.

**The checker.** Six of the 1,500 networks failed "listed branch". They have at most 12 buses, and their median branch is a transformer whose tap nothing measures. The checker left out the documented variance of such a tap.
It now takes the nearer of the two documented variances. `test_checker_accepts_the_weights_of_a_network_of_mostly_unmeasured_taps` has one of the six.

**Cause of 12 others.** Under `--keep-bad-data`, an unmeasured injection has a prior of 30 times its capacity, which damps the steps. Where only losses determine a flow, that prior is stronger than the readings. The sigmas are then up to ten times too small, and the steps too short.

**Tried.** A prior of 3,000 times the capacity leaves 3 of the 15 networks that fail in that mode. But networks with undetermined flows need the damping:

| `--keep-bad-data` | 30 | 300 | 3,000 |
|---|---|---|---|
| 900 other random networks: values | 22,447 | 21,332 | 20,460 |
| Those networks with a value over 7 σ off | 22 | 39 | 48 |
| Six generated networks without 10% of their sensors, with `--converge`: values | 11,960 | 2,540 | 0 |

The change was dropped. A tenth of the step that ends the sweeps fixed no network.

**Test.** Seed 1317 in `test_estimator_limits.py`, an expected failure.
