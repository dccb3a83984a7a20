# The alarms' rules in full

The manual states what an operator sees. These are the details behind it, as of release 0.4.0. [Causes](kept-causes.md) and [their cost](alarm-cost.md) have the reasons.

## Examinations

An examination estimates some feeders of a stored snapshot again. It tries the alarm's feeder, then its neighbors, and then the full scope:
the feeders within two borders, and those beyond each further border without a measured flow, up to 20,000 buses.
Per snapshot and rule, 256 may raise, confirm or clear an alarm, 64 of them in the full scope. The others have on average 50 or 200 buses per purpose.

## Lost readings

When the readings that showed a violation stop, the estimate returns to its priors and pseudo values. Three rules keep the alarm:

1. **The margin** is half of `significance_sigmas` times σ, plus twice what σ has grown since the violation if lost readings have a part in that. That σ omits the fault of a lone voltmeter, so one can show a recovery.
2. **Its causes are kept.** Before an alarm clears, or an element with a grown σ leaves it, an early and the last snapshot of the violation are estimated again with only the sensors and origins of the present one.
   If that alone moves the element by more than the deadband, and by more than it is inside its limit, each row that has lost its deviation is a *cause*: a load, a tap, a shunt, an impedance, a pseudo or held value, or a contradicted sensor. So is any tap or shunt that the violation rejected.
   If the recovery would not hold with them, the gateway appends a topology version in which those rows have that error with odds of 1. The element counts as missing until an estimate has that version, whose σ then covers the violation.
3. **A violation that only rejected sensors showed** lasts until one of them delivers.

A cause does not apply to a sensor that delivers again. It is withdrawn once the loss no longer explains a recovery, or the alarm has cleared.
`has_kept_causes` marks such versions, and their [calibration](../docs/calibration.md#files) lists the causes. A freeze or rollback of the calibration does not affect them.
After half of the retention, the stores keep the violation's readings for as long as the alarm needs them. A backup omits those.
An element whose readings never return stays in its alarm, because a recovery and a lasting violation then read alike.
A sensor that never saw the violation can end it if the violation's estimate says that it would have.

## Areas

The gateways of area 0 evaluate an area that a later model lacks. An area reads the alarms of others only after a takeover, or an activation that has moved nodes into or out of it.
While an area lags, its stored alarms stand for their feeders in other areas too.

## Accuracy

These figures are of ffb481b6. On the per-phase preset under field conditions, 99% of the errors of a voltage between phases, and 100% of those of the unbalance, were within 2 σ.

`pytest -s tests/system/cluster/test_alarm_events.py` runs separate substations with one event each on a cluster, a third each with dense, sparse and SCADA metering. The last row has 12 seeds, and the others 3.

| Event | Substations | With an alarm | Confirmed |
|---|---|---|---|
| Overload | 108 | 108 | 60 |
| One sensor has a gain error | 162 | 102 | 0 |
| Opening | 54 | 37 | |
| Loads rise, drop or one stops, or a head sensor reads 0 | 216 | No opening | |
| Seven kinds of violation; then 30 to 100% of the sensors stop | 504 | 495 alarms, and none clears | |

All clear within two snapshots of their recovery. `alarm_benchmark` scores and times the 40,000-bus preset.
