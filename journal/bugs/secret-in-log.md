# A configuration error wrote a secret into the logs

Found by black-box testing. With `[access_token]` instead of `[[access_token]]`, both gateways logged the whole table. Its secret was
valid after the correction.

`take_value` printed any value of the wrong type. Looking for the same mistake found two more: a secret of digits without quotation
marks, or one in brackets, was printed as the mistyped value, and toml++ quotes a number that is out of range in its own message.

A value is now printed only if it is a scalar and the key expects a number or a Boolean. Otherwise the message names its type. A list of
secret keys was the alternative; it would miss the table that contains one, and each future key. The telemetry configuration uses
the same reader. The cost is a less specific message for a mistyped string.

Test: `test_configuration_error_has_no_secret` in `tests/system/cluster/test_token_reload.py`.
