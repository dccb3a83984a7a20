# One running hour made an idle week certain

**Found by** an independent tester (review5-3), in the [fix for idle weeks](idle-week-certain-prior.md).

**How it showed.** A 4 MW plant ran for one hour of the uploaded week. When it ran again, its bus read 0.9566 ± 0.0023 pu instead of 0.9382, without a suspect zone.

**Cause.** The test for an idle load used the week's highest hour.

**Fix.** That peak counts only up to twice the median of the daily peaks. The plain median was not used, because it would also lower the peaks of ordinary loads, and so widen their priors. The bus now reads 0.9469 ± 0.0064.

**Test.** `LoadProfileTest.LoadThatRanOnFewDaysIsIdle`.

**Cost.** A load that runs on at most three days of the week has a wide prior in all hours.
