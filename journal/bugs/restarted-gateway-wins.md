# A restarted gateway's emptier frames won

Found by black-box testing. A held 900 kW was replaced by its pseudo value in many or all snapshots after one gateway's
restart.

With one silent point, both gateways had the same rank, or the restarted one stopped waiting first.

A frame keeps the last rank while the other gateway may hold a value that this one has missed: for `hold_s` after its start or an
outage, or while heartbeats arrive. Marking such frames in their digest was considered, but equal frames would then be reported as
conflicts.

Test: `CollectorTest.RestartedGatewayHasTheLastRankWhileAnotherMayHoldAValue`. Cost: if both gateways start together, a stream
with a held point that has not reported takes the whole wait for up to `hold_s`.

The rules for held values and their unit tests were later replaced by [copying the values](../held-value-replication.md) and `HoldReplicatorTest`.
