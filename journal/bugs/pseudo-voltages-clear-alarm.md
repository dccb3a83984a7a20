# Pseudo voltages cleared an undervoltage in a feeder with a head sensor

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** All voltmeters turned to pseudo values at a true 0.929 pu, and the alarm cleared within seven snapshots.

**Cause.** Charging and losses depend weakly on the voltage, which reduced the propagated error of the level.

**Fix.** Without any voltage reading, that error is the documented 0.1 pu.

**Test.** `LineChargingDoesNotShowTheVoltageLevel`, which fails without the fix.
