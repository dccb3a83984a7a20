# The simulator compared the estimator only with itself: fixed in part

Recorded by the project as K68, from a review. No limit had been loosened: `ctest` has always run 1,000 seeds.

**Cause.** The recomputation shows that the cluster used the right inputs, but it calls the production estimator. A wrong value that one process would also compute, such as one beside a stale feeder, passed.

**Fix.** The property `physical state` searches the closed lines itself, and compares each bus's energization with that. Without faulty sensors, each voltage must be within seven
of its published sigmas of the range that the loads allow.

**Test.** With the published sigmas divided by four, 5 of 300 seeds violate it, and none violates another property. The unchanged estimator passes 3,000 seeds, with 541,853 compared voltages.

**Not covered.** The readings are not those of a power flow, so the check sees wrong voltage levels and not wrong drops or angles. Those, larger networks, and the parts that
[the simulator replaces](../../docs/simulator.md#not-covered) remain with the promise checker, which runs on real processes.
