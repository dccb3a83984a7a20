# Late meters made whole substations stale

Found by an independent tester (limits-3, and J42 before). With two areas and meters up to 1,200 ms late, 9 to 17 of 20 estimates had 27 to 446 of 697 zones stale, on cores that were 27% busy.

A group's pass awaited every stream of its substation. So nearly all passes started at the input cutoff, on both twins, and had 150 ms.

With several areas, the groups that lack a stream now start 150 ms before the input cutoff, or 300 ms if that stream has recently been about as late as the cutoff. Each later frame repeats its group's pass, so every group
has a factor at the factor cutoff. The tester's script then had no stale zone in two runs of 20 estimates. Its control with one area, which has no early passes, had 10 and 19 stale zones in 2 of 20 on the same loaded machine.

The cost is those repeated passes: the nodes took 3,300 and 2,200 ms of CPU time per period in those runs, against 2,300 in the control. Frames that arrive before 650 ms cause none.

Test: `AreasTest.SlowGroupIsFreshWithoutAStreamThatUsuallyArrivesAtTheInputCutoff`.
