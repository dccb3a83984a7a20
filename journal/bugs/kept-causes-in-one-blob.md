# Every worker fetched the kept causes before its first pass

**Found by** the design review (review-13). **Partly fixed;** the rest is K450.

**Symptom.** After any area's change of its causes, each worker learned of the new blob from the slices. It then read the blob, and compiled the affected feeders, inside the snapshot.

**Fix.** A worker's assignment names the causes, like the calibration, so it loads and compiles them as soon as the version exists.

**Test.** `KeptCausesTest.WorkersLoadThemBeforeTheFirstFrame`.

**Cost.** Each change of the causes sends every worker its assignment again.

**Open.** The causes are still one permanent blob, which every pass needs (`KnownIssuesTest.DISABLED_PassesDoNotNeedTheKeptCausesOfOtherElements`). I attempted neither remedy.
A reference per area needs an index by element, because an alarm's causes can be in other areas, and switching moves them.
An expiring blob needs a renewal that cannot be missed, since no pass runs without it, and the calibration of any earlier version lists its causes.
