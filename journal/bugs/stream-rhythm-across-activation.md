# A slow stream lost a timely frame after each activation

**Found by** an independent tester (faults-8).

**How it showed.** The second frame after an activation of a stream that sends every fifth snapshot was not awaited.

**Cause.** Arrivals were kept per model, so the first frame under the new one had no predecessor to give the interval.

**Fix.** Consecutive models share the arrivals of each stream name.

**Test.** `StreamMonitorTest.StreamKeepsItsRhythmUnderLaterModels`.

**Cost.** One allocation per stream.
