# The comparison with the reference had been loosened, and omitted some weights

Found by a review of the tests: K64, K70 and K72.

| Change or gap | Verdict | Now |
|---|---|---|
| A feeder's median sigma: -2% in place of ±1% | Only the upper half had failed, and a double count lowers sigmas | -1% again. 208 estimates of 800 to 2,000 buses with normal and urban meshing pass it |
| The weights of shunts and of nodes' power sensors were not checked | A blind spot | Their means and smallest variances are checked like any row's. A rejected node sensor is not, since merged priors replace it |
| A doubted injection counts by its probability | Right: ten loads that share one contradiction are one doubt, and a variance above what the probability explains still counts as 1 | Unchanged |
| The allowance of 2⁻²⁴ in `1 − q` | Right: that is the resolution of the listed float | Unchanged |
| The reference stops at steps of 0.001 σ | It could stop early when the steps shrank slowly | [Its damping falls](reference-damping.md), so they no longer do |
| `random_networks.py` printed a violated weight or median, but counted only five other criteria | Those checks could not fail | They count. Of seeds 1 to 441, only 270 has such a violation alone: its median branch has 1.31 times the documented standard deviation |
| The reference took any listed lower limit of a sigma as true, and one contradicted reading in any substation excused all | A new blind spot, found by a second reader | A limit needs such a reading in or next to its feeder, and is bounded by the errors there. In 120 estimates, 44 with limits, the largest equals the bound before its factor of 2 |
| CI ran neither `checker_limits.py` nor `stale_feeders.py` | | It runs their first seeds. The networks on which they fail are expected failures |
| The bad joint of `test_meters_behind_a_bad_joint_are_not_listed` had been moved, and `sensor_fault` fixed | The test had been fitted to the code | The original joint passes again. So do two meters and one behind a joint, with a learned and a fixed `sensor_fault` |

Still only in aggregate: fault probabilities and the covariances of branches. A zone chooses them from its own readings, so a check of each would have to repeat the estimator.

Tests: `test_weights_of_shunts_and_node_sensors_are_checked` and `test_listed_limit_of_a_sigma_is_bounded_by_the_error_of_the_rejected_reading`.
