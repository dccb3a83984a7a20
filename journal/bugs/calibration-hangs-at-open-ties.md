# The calibration looped for ever at two open ties

**Found by** black-box testing. A regression of 5802051; no release has it.

**How it showed.** Two open branches end at one bus, the fit rejects a flow sensor, and the estimate with ties is suspect: 2 of about 950 random networks. `gridse calibrate` did not exit.
In a cluster, each round blocked another compute thread, until every snapshot was skipped.

**Cause.** The proof of a flow sensor's fault adds a generator at each end of an open branch, and all had one ID. An appliance's ID is the key of its terminal's variables, so `stack_factors` merged them.
`RankAnalysis::add_row` then got a row with duplicate columns, whose elimination never removes the first column.

**Fix.** `add_tie_injections` allocates IDs that the feeder does not use. The added nodes and sensors keep the common ID, which is no key there.
`add_row` sums the entries of one column, so it terminates on any row.

**Tests.** `TieInjections.HaveVariablesWithUniqueKeys` and `RankAnalysis.SumsTheEntriesOfOneColumn`. 33 variants of the event grid did not trigger the loop, so there is no system test.
