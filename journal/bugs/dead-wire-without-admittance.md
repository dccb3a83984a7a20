# A rejection beside a de-energized section ended a per-phase estimate

**Found by** random openings on imported feeders. No release has it.

**How it showed.** `gridse estimate` crashed when it rejected a reading in a feeder with a de-energized section.

**Cause.** A closed wire between dead conductors had an admittance of 0. The shift that covers a rejected reading divided by it, and became NaN.

**Fix.** Such a wire keeps the admittance of its balanced equivalent.

**Test.** `test_rejection_beside_a_deenergized_section`.
