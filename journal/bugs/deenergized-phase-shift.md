# A reported opening of one phase crashed the estimator

A rejected voltage widens the error bars of its bus's other phases. If one of them was de-energized, it had no variable, and `cover_alternatives` read past the array.
Opening each element of nine test circuits in turn found it, in 5 of 272 cases. De-energized conductors are now skipped.

Test: `test_reported_opening_of_one_regulator_misleads_nobody`.
