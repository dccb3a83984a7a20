# A gateway's backpressure ignored the areas that shed

**Found by** a review of the shedding per area.

**Symptom.** With several areas, a gateway answered the late frames of an area that sheds at once, so its sources kept sending them.

**Cause.** It read the fraction of a network with one area, which is 0 with several.

**Fix.** It reads the fraction of the stream's area.

**Test.** `OverloadIsolationTest.OnlyAnAreaThatShedsWithholdsItsRepliesToLateFrames`.

**Cost.** One more lookup per frame while any area is overloaded.
