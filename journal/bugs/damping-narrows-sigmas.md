# Open: the damping makes sigmas smaller than the reference's

**Found** during work on the estimator. The [damping of tied substations](tied-substations-diverge.md) stays in the last elimination, so it is a prior that the reference lacks.

Random chains of two to six substations, with closed ties, no flow sensor and up to four silent streams:

| One area, 189 estimates | Miss a limit of the checker | Have a sigma below 0.7 of the reference's | Suspect, of 1,000 |
|---|---|---|---|
| As released | 52 | 10 | 1 |
| No damping | 34 | 1 | 30 |
| Damped steps, and the root's covariances without the damping | 45 | 1 | 16 |

With an area per substation, 91 miss a limit, and 63 without the damping.

**Against the truth**, the damped sigmas are wide enough. In 3,000 snapshots for each of three area sizes, the 95% intervals cover 99%, and so do those of the sigmas above 0.005 pu.
That also holds with source angles of up to ±0.15 rad. The reference's sigmas are larger because its sources may exchange many times what the ties can carry.

| Attempt | Why it was dropped |
|---|---|
| Covariances without the damping | It removed no wrong value, and made 48 instead of 0 of 3,000 snapshots suspect. A group or area would need a second factor |
| Damping a group or area only after a large step of its own | With three substations per area, 54 instead of 1 of 3,000 were suspect |

**Tests.** `test_damped_error_bars_cover_the_truth`, and the strict expected failure `test_damped_sigmas_agree_with_the_reference`.
