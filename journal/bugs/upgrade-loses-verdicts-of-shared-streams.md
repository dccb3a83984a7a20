# An upgrade from 0.4.0 lost the frozen verdicts of a stream that spans areas (K341)

**Found by** a review of the upgrade: 2 of 6 frozen values counted as delivered again.

**Cause.** Release 0.4.0 stored verdicts only in its estimates. A starting gateway read the feeders of its own areas there, but a verdict belongs to the area of the sensor's stream.

**Fix.** It reads the feeders that have a sensor of its areas' streams, in any area.

**Cost.** At a start, the layouts of the areas that receive those streams, and those feeders' inputs.

**Test.** `VerdictsOfASharedStreamAreRestoredFromTheNewestEstimate`, which now requires the verdicts at each of six gateways instead of at one.
