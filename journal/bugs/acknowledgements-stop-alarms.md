# Acknowledgements stopped the evaluation of alarms

**Found by** black-box testing.

**How it showed.** While one client acknowledged 13 alarms a second at 40,000 buses, `complete_snapshot_id` stood still and a new violation raised nothing.

**Cause.** Acknowledgements and evaluations rewrite the same key by compare-and-swap. An evaluation that lost was discarded, and the next one was longer by a snapshot. A repeated acknowledgement wrote too.

**Fix.** An evaluation that loses to acknowledgements copies them into its result and writes again, in the queue of its gateway's updates. It is discarded only after another evaluation.
An update that changes nothing writes nothing; its read is linearizable, so its answer is durable.

**Test.** `MovingAlarmsTest.AreEvaluatedWhileEachEvaluationMeetsAnAcknowledgement`. **Cost.** Two more transactions after a conflict.
