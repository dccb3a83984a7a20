# A pseudo value cleared an overload below a flow sensor

**Found by** black-box testing. [An earlier fix](lost-readings-judged-by-feeder.md) caused it. A 160 kVA transformer stayed above 130%, but its alarm cleared when a pseudo value replaced its meter.

**Cause.** A measured flow above the only unmeasured load made the exposure 0, even with a sigma of 100 kW.

**Fix.** That flow removes at most half of the exposure, so the loss of either reading raises it. Without any discount, the loss of the flow sensor would clear the alarm of a branch below it.

**Test.** `BranchBetweenAHeadSensorAndAMeterStaysAfterTheLossOfEither`.

**Cost.** If a meter is lost and the standard deviation doubles, the alarm stays active even below an accurate flow sensor, as before the earlier fix.
