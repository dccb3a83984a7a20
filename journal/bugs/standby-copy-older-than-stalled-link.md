# A held value went back to an older one when an outstation stalled

Found by an independent review with random faults, in one of nine runs. The connected gateway sent its values to the standby only after a confirmed snapshot.
Once the link stalled, both gateways' frames had the last rank, and the standby's could win with the values from before the last events.

The gateway now also sends its values when its link stalls.

Test: `OutstationTest.StandbyGetsTheUnconfirmedValuesOfAStalledLink`.
