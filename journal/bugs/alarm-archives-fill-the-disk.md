# The archived readings of alarms filled the disk

With a retention of 2 minutes, 40,000 buses under field conditions wrote 670 MB of permanent blobs in 25 minutes: 165 topology versions of 1 to 5 MB, which every worker loaded.

**Cause.** The [archives](alarm-clears-after-retention.md) were members of `KeptCauses`, which each change rewrites as one permanent blob. Nearly all of the preset's 50 alarms have one, because
the budget lets few references be renewed within so short a retention. No worker needs them.

**Fix.** Each archive is a blob of its own that expires 64 periods after the estimates of its time, and is written again at half of the retention while an alarm needs it. An etcd key per area lists them.
The alarm state had no space for the references. Memory alone would have lost them at a takeover.

**Remaining.** A restored backup, and an area without an evaluator for 64 periods and half of the retention, fall back to the rule on sigma.
