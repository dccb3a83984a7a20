# The status was healthy with a cut link

**Found by** black-box testing.

**How it showed.** On four machines, the link between a coordinator and a store was cut. `gridse status` exited with 0, and the runbook's restart of another machine then stopped publication.

**Cause.** The status pinged each node from one gateway, and merged the coordinators' lists of reports.

**Fix.** A node that answers the gateway, but whose report a coordinator lacks, is a problem. That holds for every role. Both nodes must have run for a report's lifetime,
or the status could turn unhealthy again just after a restart. Reporting the coordinator's own probes of the stores would have had that flaw, and covered only stores.

**Test.** `LinkStatusTest.NodeThatOnlyACoordinatorCannotHearIsAProblem`.

**Other links.** A black-box test cut the link between the second gateway's machine and a store's, among seven. The status was healthy, and stopping another machine made zones stale.
Each node now reports the peers to which its connections have failed for 2 s, and that is a problem if both answer the gateway. Probing every pair would need a quadratic number of connections,
so above 64 nodes a link shows once it is used. Test: `test_status_names_a_link_between_nodes_that_the_gateway_and_the_coordinators_reach`, which fails without the fix.

**Limits.** No metric shows a cut link.

**Cost.** None; no message is added.
