# A coordinator's restart replaced a learned tolerance (core-2)

**Found by** an independent tester. After each restart of one coordinator, a version set `impedance` from 0.093 to 0.03, and the 95% intervals covered 59 to 82% of the buses for up to three snapshots.

**Cause.** The learner's state is not stored. A new one explored on single snapshots again, and repeated the trial of an exact model.

**Fix.** A learner whose first snapshot has other tolerances than the starting ones skips both. Nothing is stored, and no snapshot costs more. After an activation that changes the fixed tolerances, a step that is not significant now needs eight snapshots.

**Test.** `ToleranceLearner.KeepsLearnedValuesAfterARestart`.
