# Open: a bridge's retained value is used as new

Found by black-box testing. A site broker restarted, and its bridge renewed a value without a time for another `hold_s`.

The bridge publishes the message again, and the gateways' broker forwards it as a live one.

Not fixed. The bytes that a gateway receives equal those of a meter that publishes the same value again, also with MQTT 5's Retain
As Published, which sets the flag in both cases. Ignoring repeated payloads would expire every meter with a constant value, such
as a solar plant at night. A time in the payload avoids it.

Test: `test_retained_value_that_a_bridge_repeats_is_not_used`, which is expected to fail. Cost: none.
