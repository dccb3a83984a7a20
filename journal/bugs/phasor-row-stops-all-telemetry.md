# An activation that invalidated one C37.118 row stopped all telemetry

Found by black-box testing. After the gateways' restarts, 0 of 8 readings remained. Until then, a global angle was used as a local one.

The checks of a row against its source ran after the step that skips invalid rows. A running gateway did not compare the angle type.

They now run within that step. A running gateway withholds a sensor whose angle type has changed, and asks for a restart. An accuracy in percent
had the same fault, and now follows the active model's rated voltage.

Tests: `test_row_that_does_not_fit_its_source_stops_no_other_row`, `PointMapTest.RowIsUnboundIfItsSensorHasAnotherStreamOrAngleType` and
`PointMapTest.PercentageFollowsTheRatedVoltageOfAMovedSensor`. Cost: a gateway checks each row twice at its start.
