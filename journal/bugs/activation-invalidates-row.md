# One row that an activation invalidated stopped all of a gateway's telemetry

Found by reading the code. A symmetric sensor became asymmetric, so its row lacked a phase. The gateway refused the whole map
at its next restart, which a crash can cause at any time.

Only rows of unknown elements were skipped. After an activation, a gateway now also skips every row of an element that has an invalid one, and
the status names it. Skipping only that row could leave one term of a sum.

A related case: a map by names kept the old IDs after a model moved the names. Such a row, and one whose component changed, now delivers nothing
until a restart, which the status asks for.

Tests: `test_activation_that_changes_an_element_stops_only_its_rows` and `PointMapTest.RowIsUnboundIfItsNameMovesOrItsSkippedElementAppears`.
Cost: a set of the model's names per gateway.
