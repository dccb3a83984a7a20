# An idle week gave a prior of 0 ± 1 W

**Found by** independent testers (workflow-11, reported-9). Release 0.4.0 has it.

**How it showed.** A plant that was shut down in the uploaded week ran again. Its undervoltage was hidden by 8 and by 19 sigma, without a suspect zone.

**Cause.** A prior's sigma scaled only with the metered powers, and the prior replaced the specified power.

**Fix.** `idle_loads.cpp` compares each load's weekly peak with its specified power times the median of that ratio. A deficit adds a sigma of up to half that power. A fixed share of the specified power would have widened every prior, because most loads stay far below theirs.
An idle load without a specified power takes the median peak, or gets no prior.

**Test.** `LoadProfileTest.PriorOfAnIdleWeekCoversTheSpecifiedPower` and `IdleLoadWithoutAnyScaleGetsNoPrior`.

**Cost.** Priors that are already stored change only with the next upload.
