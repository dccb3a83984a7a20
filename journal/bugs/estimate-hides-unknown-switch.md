# An estimate did not say that it rested on an unknown switch state

Found by a review of weakened promises (W2, J13, inputs-K24). After a device's clock was set back, a live bus was published as dead. Only the status of that moment listed the switch.

The gateways now tell the coordinators which switches none of them confirms, and which nodes depend on those. The manifest stores that, and readers mark the zones as suspect. See [the design](../outstation-evidence.md#unknown-switches-in-the-estimate).
The state is still not changed, because a replayed report looks like one of a clock that was set back.

Tests: `EstimateIsSuspectWhileNoGatewayConfirmsAState`, `EstimateIsSuspectWhileAReportContradictsTheLogButNotUnderAnOverride`, `HealthyBreakerMakesNoEstimateSuspect` and `NodesDependOnTheSwitchesThatAloneCanSupplyThem`.

Cost: `Manifest.unknown_switches` is new, and empty while all states are known. A gateway with a status or tap point now keeps the switching graph even without holds, checks its switches four times a second,
and searches the graph when the unknown ones change.
