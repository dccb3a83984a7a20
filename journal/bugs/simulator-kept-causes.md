# The simulator's recomputation ignored kept causes

Seed 903, alone among the first 1,000, violated provenance in the first snapshot of a topology version that kept an alarm's causes.

The check was wrong. Workers and the audit estimate with the version's `ToleranceRecord.causes`. The simulator's reference applied only the calibration, and cached its estimators by plan and calibration.

## Replaced check

The reference now applies all causes of the version, without the workers' selection by plan, and their digest is part of its cache key. The comparison is still exact.
The blob of the causes must now also be durable when its version is logged, which had not been checked. No limit, timing, workload or seed changed. Seeds 0 to 999 pass.

## What remains

- Only seed 903 of those 1,000 reaches the counter `published: with kept causes`, so the simulator barely covers that path. It needs a workload that raises alarms and then loses their readings.
- The log check treats a version of causes as one of learned tolerances. Found by reading: it would wrongly reject two such versions without an estimate between them.
