# A per-phase cluster gave a symmetric meter to one phase (faults-6)

**Found by** an independent tester: 0.859, 1.042 and 1.000 pu for a true 0.920, in every snapshot, and confirmed by the audit, which starts from the same slices.

**Cause.** The three legs of a load have one route each to the same reading. `extract_slice` advanced past the reading at the first of them.
The generator's per-phase cases have only asymmetric sensors, so no test compared a cluster with `gridse estimate` for symmetric ones.

**Fix.** The search stays at a reading until a route needs a later one. A slice then holds such a reading three times; the format is unchanged.

**Test.** `test_three_phase.py::test_symmetric_sensors_give_the_offline_estimate`, which fails on f6a69a79.
