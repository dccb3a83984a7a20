# Late sources prolonged an area's shedding

**Found by** an independent tester, with meters up to 1,200 ms late (K520).

**Symptom.** After an overload of its workers, an area published seven more partial estimates.

**Cause.** The first skip looked like slow gateways, so the time in which frames arrive counted as work until the shedding ended.

**Fix.** A skip with slow workers ends that. Once the passes have all known frames, the ingest counts only if a recovery has already failed.

**Test.** `AreaLoadsTest.LateSourcesDoNotProlongShedding`. The tester's run on real processes was not repeated.

**Cost.** If the gateways really are the bottleneck, the area tries its full load once more.
