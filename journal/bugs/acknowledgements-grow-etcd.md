# Acknowledgements added 2 GB to every etcd member

**Found by** an independent tester (limits-4).

**Symptom.** Acknowledging 631 alarms with 82,000 elements took 64 s. Each etcd member grew from 94 to 2,126 MB.

**Cause.** Each acknowledgement rewrote its area's whole state, and etcd keeps thousands of Raft entries in memory.

**Fix.** An area has a second key, `gridse/alarms/acknowledgements/N`, with the acknowledgements that its state lacks. Every read merges the two, so the next evaluation stores them,
and the next acknowledgement omits those. Requests that wait for the same area share one read and one write.
An acknowledgement compares the revisions of both keys, because an evaluation may have evicted its alarm. An evaluation compares the second only if it evicts alarms, so acknowledgements no longer make it repeat its large write.

**Test.** `AlarmLogTest.AcknowledgementsWriteLessThanTheStateAndAreAllListed`, and the existing `AcknowledgementDuringTheEvictingEvaluationIsKept`.

**Result.** The same acknowledgements take 8 s, and a member grows from 99 to 119 MB.

**Cost.** One more key per area, which backups include. Earlier states open unchanged. Each batch still reads the whole state.
