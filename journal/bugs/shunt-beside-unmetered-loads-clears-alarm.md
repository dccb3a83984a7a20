# An alarm from an unreported shunt can clear beside unmetered loads

**Found** in a variant of `AlarmOutlastsTheSensorsThatShowTheError`.

**How it showed.** An unreported capacitor caused an overvoltage, in a feeder where up to six loads had no reading. One more meter stopped, and so did the sensors that showed the capacitor.
In 7 of 300 seeds the alarm cleared while the violation lasted.

**Cause.** Not isolated, and no fix was attempted.

**Test, expected to fail.** `AlarmOutlastsTheSensorsThatShowAShunt`.

**Fixed in 0.4.0** by [kept causes](../kept-causes.md).
