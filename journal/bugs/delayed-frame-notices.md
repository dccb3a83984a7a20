# With area nodes, estimates did not name conflicts that a gateway had reported

**Found by** an independent tester, on nine gateways and area nodes with 800 buses.

**Symptom.** A second, different frame followed a stream's first by 2 to 15 ms, and got 409. In 11 of 21 estimates, `conflicting_streams` was empty. Before the change that caused it, that happened in 1 of 21.

**Cause.** A gateway delayed all but the first notice of a burst by 20 ms, on the assumption that a reduction tree takes much longer. A small one does not.

**Fix.** Every notice is sent within 1 ms again. Then 18 of 18 conflicts at 2 to 10 ms were named. The 3 at 15 ms were not: they still race the commit.
Exempting the conflicts would not suffice, because a gateway does not know of one with the other gateway's frame.

**Test.** `FaultToleranceTest.ConflictAfterOtherFramesIsNamedWithAreaNodes`.

**Cost.** As many notices as before the delay, whose gain was never measured.
