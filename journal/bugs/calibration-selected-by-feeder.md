# A pass used other calibration entries than its version had

**Found by** black-box testing and a code review. K8 was the first of this kind.

**How it showed.** Estimates differed from their version's by up to 4.5e-3 pu, with wrong standard deviations: after a transfer over a link, after a new ID of a head line, and after the return from a whole
transfer. Findings of a feeder that no longer existed were listed for ever.

**Cause.** The version's calibration is by element, but a worker selected the stored parts by feeder ID and by tie. Both change. A part was removed only when its feeder ID was calibrated again.

**Fix.**

- A plan selects, for each of its elements, the newest part that lists it. That is the definition of the version's calibration, so the two cannot differ.
- A new part lists all elements of its plan, and takes over what older parts had for them. A job stores one also if only its plan's elements have changed.
- A part is removed when a newer one covers it, or when a round reaches every feeder and none uses it.
- Findings come from the merge of all parts, whenever a part with findings is partly replaced.

Only the parts list their elements, and a large network has too many to load on each worker. So feeder IDs and ties remain, as a hint: those parts are read first, and suffice if they list every element
and no newer part overlaps them (`is_current`). Otherwise the worker reads all parts. A wrong hint now costs time, not correctness.

| Option | Verdict |
|---|---|
| Add links and head branches to the ties | The sixth rule of that kind. An activation can still change any ID |
| List the elements in the index | Estimated at 15 times the size of the index, which every version stores for ever and every worker loads |
| A blob of element IDs per part | A sixth of the bytes in the search, but the parts of 0.2.0 lack it, so it needs the present path too |

**Upgrade.** The parts of 0.2.0 are not marked as current, so workers search them all, and the first round stores them again. A frozen calibration stays as it is.
`test_calibration_upgrade.py` checks an estimate under the stored parts. A run by hand also checked one after that round.

**Tests.** `MovingCalibrationTest`: `EntryFollowsATransferOverALink`, `EntrySurvivesANewIdOfItsFeeder`, `FeederThatReturnsFromAWholeTransferHasTheNewestEntries`,
`FindingOfAFeederThatNoLongerExistsEndsWithItsRepair` and `FindingOfARemovedSubstationEnds`. The simulator's reference had called the workers' own selection, so it could not see
any of this; it now applies the whole calibration. `MixedOperationsTest` compares each exported case with its estimate; 60 seeds passed, and the suite runs four.

**Cost.** A transfer that lasts a round stores its feeders again, from their budget. A search reads 71 bytes per bus of the network; the first snapshot of a renamed feeder waits for it. Its time in a network of millions of buses is not measured.
The metric of the findings may count one twice until its old part is removed.
