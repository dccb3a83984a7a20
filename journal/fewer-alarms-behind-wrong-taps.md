# Fewer alarms than release 0.2.0 behind wrong taps

A black-box test counted 48 alarms against 56 when a fifth of the taps were one step from their reported position.

`gridse estimate` on the same input shows the cause in the error bars, not in the alarm rules. In three snapshots, 68, 25 and 86 voltages passed their limit by 4 σ, against 100, 30 and 109 with 0.2.0.
At the buses that differ, σ is up to 4.5 times as large. The median σ and the coverage are equal. The estimator was not changed for this.
