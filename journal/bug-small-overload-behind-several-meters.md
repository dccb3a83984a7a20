# A small overload behind several meters is often not significant

Found by a tester, connectors7-4. **Open.** A transformer at 119% had 2, 3 or 6 good load meters and no flow sensor. Its loading exceeded
the limit by 4 σ in 9, 23 and 44 of 60 snapshots, and in all with 0.2.0. At 135% it always did.

The [fix for one meter](bug-metered-overload-raises-no-alarm.md) omits only the largest fault term from the sigma. Omitting all was not tried. It needs
that fix's benchmarks again, because a branch with many meters is likely to have a faulty one.

Expected failure: `test_small_overload_that_two_meters_show_is_significant`.
