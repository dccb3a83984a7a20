# A lost confirmation stalled a DNP3 link for 5 s

Found by two tests that each failed once under load: the dry run with TLS listed no point, and after a takeover an estimate lacked a new value.

The outstation of the tests, opendnp3, seems to keep only the last fragment that arrives before it has noticed the end of its own transmission. A request can so displace the confirmation of an unsolicited response,
and the outstation then defers each read until its confirm timeout. With release 0.4.0 on busy cores, the first probe took exactly 5 s in 3 of 150 dry runs. Dropping the standby's first confirmation
fails the takeover test with the same values. The dry run also gave up after 6 s, and called the points of a connected outstation silent while its first poll was pending.

The master now repeats that confirmation once, if a read is overdue by two round trips and 0.1 s. An outstation ignores a surplus one. A lost read still costs `timeout_ms` and a new connection,
so the dry run waits up to 30 s for a source that has answered.

At low priority on a busy machine, 6 of 180 dry runs stalled before, and none of 240 after.

Tests: `test_lost_confirmation_is_repeated` and `test_dry_run_waits_for_a_late_first_poll`. Cost: a dry run against an outstation that never ends a poll takes 30 s instead of 6 s.
