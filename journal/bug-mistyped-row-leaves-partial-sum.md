# A mistyped sensor left a partial sum

A tester's lead, after connectors4. A gateway skips a row whose element the model lacks. If that was an export row, the import passed for the sum,
and the status was healthy.

Such a row looks like one of a sensor that an activation has removed.

Before the first activation it cannot be that, and is a problem. A power row without a sensor also removes the previous or next power of its topic, if
that sensor has only the opposite sign. For plain payloads the parent topic counts. Withholding every power of the source would be certain, but would
stop unrelated meters after each removal.

Open: a term on another topic, which nothing but the mistyped cell ties to its sum. `gridse points check`, `init` and `up` refuse the file.

Tests: `PointMapTest.MistypedSensorLeavesNoPartialSum`, `test_row_of_an_element_that_no_model_had_is_a_problem`, and the expected failure
`test_mistyped_term_on_another_topic_leaves_no_partial_sum`. Cost: if a removed sensor shared its topic with one of the opposite sign, a restarted
gateway withholds that one, and reports it, until the obsolete row is deleted.
