# Two short dips raised an alarm in a suspect zone

**Found by** black-box testing.

**How it showed.** Two dips of 2 snapshots, 60 snapshots apart, raised an alarm with a delay of 10.

**Cause.** "A suspect value is no recovery" also applied to pending alarms, so the first dip's delay never ended.

**Fix.** The rule applies only to active alarms. A suspect value can start a delay, so it can also end one.

**Test.** `EvaluationTest.NormalValueInASuspectZoneRestartsTheDelay`. **Cost.** None.
