# A quick restart of the connected gateway cost a snapshot

**Found by** an independent tester (scada-10), in 12 of 18 restarts at a round trip of 200 ms.

**Cause.** A source was down once no gateway had been connected for 0.3 s. A restarted gateway that was still connecting met that, and the standby always had, so it dropped its copy.
In 1 of 18 restarts, the restarted gateway's frame of pseudo values also won against the standby's, because both have the last rank.

**Fix.** A gateway that has started counts as down only after its own attempt has ended, or after it has seen a connection. `SourceLinks` says who has an outstation's values,
and a gateway that has none of a stream's outstations releases no frame while another has them.

**Wrong first.** Waiting for the standby's own attempt too kept a dead link's values for one more snapshot, which `StalledLinkMakesTheStatesUnknownAndThenEndsTheHolds` refused.

**Test.** `OutstationTest.StandbyKeepsItsCopyWhileARestartedGatewayConnects`.

**Cost.** After a start of all gateways, the frames of an unreachable outstation have the whole wait until the first attempts have failed.
