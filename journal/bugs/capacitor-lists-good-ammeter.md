# The calibration listed good sensors after a capacitor had switched (accuracy-6)

**Found by** an independent tester, on IEEE 13 with ammeters and load meters: 15 of 30 histories.

**Cause.** An ammeter does not show the sign of a reactive power, so the sweeps can settle on a rejected sensor although the shunt's other status fits all readings. The proof of a fault ruled out ties and unmetered loads, but no shunt.

**Fix.** The proof estimates the mean snapshot again with each of the eight largest shunts switched, and with all of one status. A sensor that one of those accepts, without another rejection, is not listed. That left 0 of 90.

A further case remained, in which the live estimates alternate between both states. Their mean then fits neither, and one phase of the shunt is rejected. So nothing is proven while a shunt is rejected and not corrected.

**Cost.** Up to ten estimates per fit, only in a feeder that has shunts and a rejected sensor.

**Test.** `test_capacitor_that_switches_unreported_gets_no_ammeter_listed`.
