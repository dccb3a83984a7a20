# A review of the per-phase cluster, the evaluation's deadline and the telemetry status

## The per-phase cluster

On real processes, once each, with the IEEE 123-node and 8500-node feeders under field conditions, seed 77.

| Attempt | Result |
|---|---|
| A gateway, a worker and a coordinator are killed during 20 snapshots | 20 of 20 hits on both |
| 17 resources, as JSON and CSV | No error of the server. The fitted and the corrected network are refused with a reason |
| Voltages of 1e308, -1, 0 and null; lists of one and four values; text | Published, or refused with the sensor's name |
| An activation of the same model as balanced; as it is | Refused with a reason; accepted |
| The status without readings | **It counted conductors as buses.** Fixed |
| The promise checker | **It compared an alarm with its bus's lowest phase,** which [alarms per phase](phase-alarms.md) outdated. Fixed |

Two tests that demanded the refusal of a per-phase network, by the planner and by `--weights`, were replaced by tests of those features. Neither is a loss.

## By reading

`alarms/deadline.h` has no defect that I found. Its timer keeps only futures alive, and every late conclusion is dropped.

In `api/telemetry_health.cpp`, one gateway's `not_yet_logged` entry replaced another's contradiction of the same switch, and so removed the warning. That is fixed, with a test.
While only one gateway has read an override, its switch can be listed both as unknown and as overridden, and the count of a truncated list is too low. Both end when the other has read it.
