# The report judged other voltages than the alarms, and only by the newest model

Found by independent testers.

| Finding | Cause | Fix |
|---|---|---|
| Healthy delta services were the worst violations (workflow-7, operations-7) | Aggregates had only voltages to ground | The accumulator calls the alarms' function. It stores line voltages where limits apply to them, the unbalance, and which voltages to ground have no limit |
| An activation removed earlier violations (workflow-5) | The newest model chose the table and the limits | `service_voltages` covers both modes, and the report reads the range's earlier models |
| The Parquet export crashed (workflow-8, operations-8) | A removed bus changed the type of `u_rated` in one part | The same, and a fixed type |

Release 0.4.0's rows of a delta service cannot be converted. The report omits them for the buses that now have line voltages, and says so.

Cost: one more series per three-phase bus, and three more per delta service.

Tests: `tests/system/cluster/test_reports.py`.
