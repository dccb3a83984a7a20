# Leads in the estimator

A black-box test saw these in a differential search over random substations, with a power flow as the truth. Neither has been reduced to a test.

| Lead | At ae1073d1 | 0.2.0 |
|---|---|---|
| An unreported opening with a closed tie leaves a voltage over 6 σ and 0.005 pu off outside a suspect zone. The [open breaker of a ring](bugs/ring-breaker-opens-unreported.md) explains only some | 30 of 200 | 17 of 200 |
| A voltmeter with a gain error makes zones with pseudo loads suspect | 15 of 100 | 3 of 100 |

After [32f70b82 was undone](bugs/outage-after-transfer.md), the first is 29 of 200, as at d82f2e03.
