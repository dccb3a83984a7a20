# A restored cluster stayed unready if an activation was pending

**Found by** a developer who raised `kCompilerVersion`, and reproduced with an ordinary activation by an independent tester, also on release 0.4.0.

**How it showed.** A backup ended two snapshots before an activation took effect. Restored over a minute later, both gateways answered "the gateway is loading the network model", until a restart.

**Cause.** Readiness required the routers of the first undecided snapshot's model, but only those of the newest model load their routes without a frame. Each change of the view also accepted the newest ones, which hid this.
After a long stop no snapshot is decided until a frame arrives, so the view stopped changing.

**Fix.** Readiness checks the routers of the newest model.

**Test.** `test_restored_cluster_is_ready_before_a_pending_activation`. Without the fix, it fails only if the routes load after the last change of the view: in one of three runs on 0.4.0.

**Cost.** None in time or format.
