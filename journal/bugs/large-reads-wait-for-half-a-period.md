# Large reads of the newest estimate waited for half of the period

**Found by** the traces of [a million buses on 90 one-core machines](../one-core-machines.md).

**Symptom.** The commit was at 793 ms, but the readers had their values at 1,022 to 1,063 ms, whenever the commit had been.

**Cause.** Once a background task seems to delay a gateway's main thread, `BackgroundWindow` starts none until half of the period. On one core the ingest itself causes such delays, so the restriction never ended.
A filtered read of over 4,096 buses is a background task. My first guess, that the replayers' preparation took their core, was wrong: it starts at 1,200 ms.

**Fix.** A deferred response starts as soon as the snapshot is published and its standard responses are encoded. The step from the commit to the reader fell from 230 to 50 ms.

**Test.** `BackgroundWindowTest.DeferredResponseStartsWhenTheEstimateIsDelivered`.
