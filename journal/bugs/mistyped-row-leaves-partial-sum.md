# A mistyped sensor left a partial sum

Suspected during black-box testing. A gateway skips a row whose element the model lacks. If that was an export row, the import passed for the sum,
and the status was healthy.

Such a row looks like one of a sensor that an activation has removed.

Before the first activation it cannot be that, and is a problem. A power row without a sensor also removes the previous or next power of its topic, if
that sensor has only the opposite sign. For plain payloads the parent topic counts. Withholding every power of the source would be certain, but would
stop unrelated meters after each removal.

Since a gateway [recognizes removed sensors](removed-sensor-stops-neighbors.md), the previous and next power of the row's source count too, which
covers import and export on two topics.

Open: a term with the same sign, or far from its sum. The same file results from a mistyped term of any other sensor, so only withholding every power is certain. `gridse points check`, `init` and `up` refuse the file.

Tests: `PointMapTest.MistypedSensorLeavesNoPartialSum`, `test_row_of_an_element_that_no_model_had_is_a_problem` and
`test_mistyped_term_on_another_topic_leaves_no_partial_sum`, whose case with the sign 1 is an expected failure. Cost: a row whose sensor no model has had
can withhold up to four unrelated sensors of the opposite sign. The status names the row.

No fix is possible for the rest. The manual of 0.2.0 promises that a gateway skips the rows whose element the model lacks, and delivers the others. The rows `a,103` and
`b,104` without a sensor 104 are such a file, and also a mistyped sum for 103. Neither adjacency nor similar cells tell them apart, because neighboring meters have both.
