# A reading of the largest double made the exported case invalid

**Found by** black-box testing. Sources send that value for a missing one. It was rejected as bad data, but the case had `inf`, so `gridse estimate` refused it.
`rejected.measured` was infinite in the binary format and null in the others.

**Cause.** Readings are stored per unit. The division and the multiplication both round, here beyond the range of a double.

**Fix.** One conversion of readings to SI units, for voltages, powers and currents, which saturates. No cost.

**Tests.** `test_reading_of_the_largest_double_is_reported_and_exported` and `RestoreSensorTest.LargestDoubleStaysFinite`.
