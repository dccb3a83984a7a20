# A broker that restored its last save reverted a breaker

Found by black-box testing. mosquitto saved a retained `closed` without a time, received `open`, and was killed. After its restart
the gateways logged `closed`, and the state counted as known.

A retained state that differs after an outage was taken for a change during the outage. Both send the same bytes.

Such a change is still logged, but its request ID marks it, and every gateway counts the state as unknown until the device reports or an
operator enters it. The device's confirmation is logged, so that a gateway that restarts knows it too.

The wrong change itself remains. Not applying it would lose each real change of an outage. Doing so only after a refused connection
would lose the states that devices publish when a restarted broker returns, before a gateway has reconnected.

Test: `test_state_that_a_broker_restores_is_unknown_until_the_device_reports` and
`SwitchReconcilerTest.RetainedStateThatReplacesAReportedOneIsUnknownUntilItIsConfirmed`. Expected to fail:
`test_state_that_a_broker_restores_is_not_applied`. Cost: a real change without a time that no gateway received live counts as unknown too.
