# The reference estimator did not converge when most streams were missing

Found by the promise check at 40,000 buses: "the listed rows have no optimum", for the first estimate after a power loss of all machines. It had 10,000 live buses and 543 values.

The reference damps each voltage's step like a prior of 1 pu. For 10,000 buses that move together, that is a prior of 0.01 pu, tighter than what the few readings knew. Each
step was 96% of the one before. A step that small could also pass for convergence, far from the optimum.

After ten iterations the damping now falls by a factor of 4 per step, while the steps stay below 0.01 pu. It never moved the optimum, so no limit changes. That problem
converges in 18 iterations, and the cluster's estimate is within 30% of every limit.

Test: `test_reference_converges_if_one_imprecise_reading_holds_many_buses`.
