# A closed tie without current makes zones suspect

**Found by** a tester, as a lead of core10. **Open**, and no fix has been tried. Release 0.2.0 does not have it.

**How it shows.** Two feeders without load meters share their load so evenly that the sensor of their closed tie reads zero. Zones are then suspect with `switch_state`, although all states are right.

**Likely cause.** `compare_flow` compares that reading with the prior of a tie, a quarter of its capacity. A zero is so improbable under it that it counts as an outage, which no meter contradicts.

**Test.** `test_closed_tie_without_current_makes_no_zone_suspect`, an expected failure.
