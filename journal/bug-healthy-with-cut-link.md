# The status was healthy with a cut link

**Found by** a tester, operator6-2.

**How it showed.** On four machines, the link between a coordinator and a store was cut. `gridse status` exited with 0, and the runbook's restart of another machine then stopped publication.

**Cause.** The status pinged each node from one gateway, and merged the coordinators' lists of reports.

**Fix.** A node that answers the gateway, but whose report a coordinator lacks, is a problem. That holds for every role. Both nodes must have run for a report's lifetime,
or the status could turn unhealthy again just after a restart. Reporting the coordinator's own probes of the stores would have had that flaw, and covered only stores.

**Test.** `LinkStatusTest.NodeThatOnlyACoordinatorCannotHearIsAProblem`.

**Limits.** A cut link between two machines without a coordinator is not covered by this, and no metric shows either.

**Cost.** None; no message is added.
