# The console and telemetry gateways read the whole topology log at their start: open

Recorded by the project as part of K51. The work of a start grows with the number of topology changes.

| Reader | Cause | Evidence |
|---|---|---|
| The console | `loadModel` loads the network as it was activated, and `topologyLog.ts` then reads every later change | It read 600 of 600 changes |
| A gateway with switch telemetry | `SwitchPublisher` starts at the initial version, because it needs the time of each switch's last change | The source only |

No fix was built. The console would have to start from a recent version, and read older changes on demand. A gateway needs checkpoints that have the times of the changes.

Expected to fail: `tests/system/console/test_long_topology_log.py`, which counts the changes in the responses to one page load. The gateway has no test, because no
interface reports how many records it has read.
