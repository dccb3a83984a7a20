# The calibration never ran while snapshots overlapped

**Found by** running `cluster/test_calibration.py` twice at once on one core. All four runs failed: two without a finished round, one of those with an etcd outage, and two without a finding.

**Cause.** A worker started a step only with no snapshot in flight. If estimates take longer than the period, there always is one. At a period of 100 ms, a loaded machine or one
stream that is 200 ms late suffices. Every round then timed out, and the status showed only that it had finished. Sending a tenth of the frames made it worse even on an idle machine,
because each estimate then waited for the skips before it.

**Fix.** Once a whole period has passed without an idle moment, the steps run beside the snapshots. At 2 s the commit cutoff always leaves one, and no round starts during shedding.

**Cost.** At a short period, one calibration step can compete with a worker's passes.

**Test.** `JobsRunAlthoughASnapshotIsAlwaysInFlight`, which fails without the fix. The system test now has one etcd member, long cutoffs, and frames only for the samples.
It passed 12 of 12 with three copies on two cores, and 2 of 2 on one core. One member and long cutoffs without the fix passed 0 of 6.
