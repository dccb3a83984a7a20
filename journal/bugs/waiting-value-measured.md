# Values that had waited were measured for a later snapshot

Found by black-box testing. A gateway that resumed within `tolerance_ms` of a snapshot used readings of 4 s earlier as
`measured`, and won with its complete frame.

The time of handling was taken for the time of arrival.

A value without a time now has an interval ([bugs/waiting-switch-report.md](waiting-switch-report.md)). All of it must be
within the tolerance, and a hold counts from its start. Applying the raw bound to every message would narrow the tolerance by one
probe interval, so a bound below 150 ms counts as 0. The link's own latency is excused only up to 500 ms.

Test: `test_value_that_waited_is_not_measured_for_a_later_snapshot`. Cost: none.
