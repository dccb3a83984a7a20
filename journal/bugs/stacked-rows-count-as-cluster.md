# Scattered faulty sensors made a heavily loaded mesh suspect

**Found** while forcing every feeder coordinator to take its zones' rows.

**How it showed.** A lattice of 256 buses with six faulty voltage sensors far apart had 30 suspect zones.

**Cause.** A coordinator counts its rejected readings as contradictions at its borders, since it normally has only those near them. One that takes all rows of its zones counted every faulty meter of the feeder.

**Fix.** Rows that their zones would have eliminated are marked, and count as they would have there.

**Test.** `test_scattered_faults_do_not_make_a_heavily_loaded_mesh_suspect`. **Cost.** None.
