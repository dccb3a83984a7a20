# One slow comparison of etcd's databases kept the status unhealthy for minutes

A black-box test saw "has yet to compare etcd's database" for 2 min under continuous faults. On a loaded machine, 3 of 59 system tests also timed out in their first wait for a healthy status.
With 7 clusters starting on 3 cores, the slowest of 28 took 24.8 s to become healthy, and this was its last problem.

After an incomplete comparison, a member waited ten times its duration, to bound the load. That duration includes timeouts and pauses, so a pause of 10 s cost 100 s.
The delay is now at most 5 s, as after an inconclusive scrub.

Cost: while databases differ or a member times out, large ones are read more often.

Test: `test_pause_during_a_comparison_does_not_postpone_the_next`.

A fourth of those 59 tests got 503 from a read after all machines had restarted. In an overloaded repetition, the nodes logged that no etcd member with a leader answered, for which 503 is the documented response.
`test_site_files_do_not_shorten_the_retention` now repeats such a request, and checks the same results.
