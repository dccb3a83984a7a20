# Early cutoffs interrupted the ingest, and one cold snapshot cost the next two

Found in the traces of a cold start with a million buses on one machine (J37). It is the likely cause of the frames that J41 lost.

The first attempt was interrupted at the commit cutoff. It was the only measurement, so it moved the cutoffs to 475 and 625 ms. In a later snapshot the gateways were still decoding at 840 ms.
The passes ran without those frames and then again, 1,232 factor batches instead of 660. From 638 ms the root started a new attempt with stale zones every 25 ms. Their reductions competed with each other and with the passes, and the first solve ended at 1,115 ms.

| Fix | Test |
|---|---|
| The first interrupted attempt after a start moves nothing, like the first one at any other time | `CutoffAdjustmentTest.OnlyTheSecondInterruptedAttemptAfterAStartMovesTheCutoffs` |
| The cutoffs keep half an attempt as a margin. Streams that are not overdue, and feeders without a factor in an area that makes progress, may use all but a tenth | `AreasTest.EarlyCutoffsOfASlowTreeAwaitTheUsualFramesAndTheirPasses` |
| An area makes no better offer once an attempt would end after the commit cutoff | `AreasTest.PassesThatEndTooLateForASlowTreeStartNoFurtherSolve` |
| An attempt with stale zones, or with a better one in sight, waits until 1,200 to 1,300 ms even with early cutoffs. It had won against a complete one that started just after it | None of its own |

The last one delays such a partial estimate on a slow cluster. A first snapshot whose passes and attempt exceed 1,400 ms is still skipped.
