# The status did not name a model that the upgrade could not compile

Suspected during black-box testing, and a second case was found by reading. Above 256 MiB, estimates used the earlier release's plans under a healthy status; only the log said that they may be wrong.
With a chunk of the file lost on all stores, every snapshot was skipped, and the status said only that the upgrade was in progress.

A node could report only why it was unready. Its report now has a list of problems, and a coordinator lists the cause, the effect and `gridse model activate` until a model of this release is active.

With a lost chunk, snapshots are still skipped until that activation. Falling back to the old plans would turn an outage of the stores into [wrong estimates](first-estimates-use-old-plans.md).

Cost: above 256 MiB, `gridse status` exits with 0 only after the activation that the upgrade steps ask for.

Tests: `ModelThatIsTooLargeForTheUpgradeIsAProblem` and `LostChunkThatBlocksTheUpgradeIsAProblem`, which also check that the activation ends both.
