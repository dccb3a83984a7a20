# A rejected meter still decided a status

**Symptom.** The promise checker found 5 buses that were `estimated`, where its reference had `magnitude_only`. Their values were right.

**Cause.** A coordinator lists a meter as rejected if its flows have outweighed it, although the row keeps its weight and counts in the rank analysis. It does so only if no injection of its level lacks a reading.
The missing reading was in the meter's own zone, and had not gone up.

**Fix.** A level with such a prior withdraws that rejection.

**Test.** `test_meter_that_decides_a_status_is_not_rejected_by_a_coordinator`. The case occurred in 1 of 240 snapshots of 2,000 buses.
