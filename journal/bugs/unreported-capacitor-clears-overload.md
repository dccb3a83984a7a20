# An overload alarm from an unreported capacitor can clear when its sensor stops

**Found by** black-box testing.

**How it showed.** A capacitor that was reported as disconnected overloaded a line, whose flow sensor showed that. Within three snapshots after that sensor had stopped, 4 of 58 such alarms cleared, all in fully metered feeders.
In one, the true loading was 1.5 and the published one 0.56. Release 0.2.0 clears 15.
In the unit test, 22 of 300 alarms clear within ten snapshots. With 0.3 times the default tolerances of the equipment, all 298 do.

**Cause.** Not isolated, and no fix was attempted. Without the sensor, the published loading varies with the noise of the other readings, in one case from 0.41 to 1.10.
It may be that of [the voltage alarm that clears](shunt-beside-unmetered-loads-clears-alarm.md).

**Test, expected to fail.** `LossOfTheSensorThatShowsACapacitorDoesNotClear`, with fixed seeds.

**Fixed in 0.4.0** by [kept causes](../kept-causes.md).
