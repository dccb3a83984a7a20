# A removed meter stopped the meters of the adjacent rows

Found by black-box testing; a regression from 0.2.0. An activation removed the meter of `power/102`, whose row had the sign -1. Restarted gateways
also dropped `power/101` and `power/103`, and the cluster was unhealthy.

The [rule against partial sums](mistyped-row-leaves-partial-sum.md) could not tell a removed sensor from a mistyped one.

The earlier models can, and they never expire. If a row would withhold another sensor, a starting gateway searches them for the row's ID or name, newest
first. A sensor that it finds affects only a neighbor that measures the same object: that is a renumbered sensor of which one row was not updated.

Options: comparing whole topics only brings back the partial sum of `site/import` and `site/export`, and still stops the meters that share a message.
Disabling the rule after the first activation disables it for most of a cluster's life.

Tests: `PointMapTest.RowOfARemovedSensorStopsOnlyASuccessor`, `test_row_of_a_removed_sensor_stops_no_neighbor`. Cost: with such a row, a gateway's start parses
each model back to the removal, and the map twice. For a mistyped row it parses all models. If one is unreadable, the row counts as mistyped.

The unit tests of the fix fail with its lines reverted.
