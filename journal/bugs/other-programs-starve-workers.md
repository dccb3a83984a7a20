# Other programs starved the workers

**Found** in the measurements of [sites](../sites.md), on a machine that also compiled (J35).

**Symptom.** A site's failure cost one or two snapshots at 40,000 buses, and slow machines up to eight at 4,800.

**Cause.** Roles ran 5 steps of niceness below their supervisor, and the estimation 14 more. Four such threads get 5.5% of a core that one ordinary program uses.

**Fix.** The steps are 2 and 6, which gives those threads 40% by the scheduler's weights. The systemd units set `CPUWeight`, so that niceness only ranks the service's own threads.
The estimation's step now applies on loopback too, where it [speeds up the first snapshots](../worker-cost.md#changes).

**Test.** `test_up.py` checks the niceness of a worker's threads. The runs with sites were not repeated.

**Cost.** On one core, a busy main thread gets half of the time beside four passes, instead of 85%.
