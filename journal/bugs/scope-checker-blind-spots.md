# The checker of large networks had two blind spots

Found by a review of the checker, K62 and K66.

## Feeders with readings from outside the scope

A load transfer brings sensors of another scope's streams into a feeder. The observer lacks their frames, so it compared that feeder at 6 σ instead of 0.1 σ, and
skipped its priors. In the tests' own scope, 8 of 12 estimates under one workload and all 12 under the other have such readings.

The estimate's `inputs` have those readings, and the observer of their own scope can compare them with the frames. So the solve now takes them from there. The conversion from per unit was
compared with the frames of a whole network: all 1,581 sensors agree to five digits. The feeders pass the strict limit, with the worst voltage at 32% of it.

Still compared at 6 σ: a feeder that has a bus with elements outside the scope's files. Fixing its voltage does not fix the flow, since impedances are uncertain. The report now counts those buses.

## A substation counted twice

No solve of a substation shows that, because its own values hardly depend on it (reduction-tree.md). The audit does, since it recomputes the estimate without the messages of the tree, and compares bits.
The observers never requested one. Now that of area 0 audits every fourth estimate, so the cost is that of one gateway, whatever the number of observers.

Not shown: the planted bug was not built again. A double count in code that the audit shares is found only by `run` on a small network with a small `--area-size`, and a network that no gateway can hold has no audit.

Tests: the `observed` cases of `test_promise_checker.py`, and `test_audit_mismatch_in_the_record_of_area_0`.
