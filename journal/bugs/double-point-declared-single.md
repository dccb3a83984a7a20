# Open: a double-point breaker on a `single_point` source reads open as closed

Found by a review (K23), and reproduced by a black-box test. A normally open tie sent 1, and was closed in the topology.

The declaration is wrong for this device, and its message equals that of a single-point switch that closes.

Not fixed. Refusing a 1 until the row has sent a 0 would leave a correctly declared tie open when it closes, unless it had
reported before; the other options are in [signal-meaning.md](../signal-meaning.md). `open_values` and `closed_values` in the row
avoid it.

Test: `test_double_point_breaker_of_a_single_point_source_is_not_read_as_closed`, which is expected to fail. Cost: none.
