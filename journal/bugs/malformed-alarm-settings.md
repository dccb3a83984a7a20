# Malformed alarm settings got 200 and reset the voltage limits

Found by black-box testing. `"voltage_levels": [null]`, which JavaScript writes for `[undefined]`, replaced an operator's limits with the defaults.

Protobuf's JSON parser drops such elements, and an empty list means the defaults. It also accepts text that is not JSON. The body now passes the
strict parser of all other requests first, and each level must be an object. Protobuf still maps the fields, so valid bodies mean what they did.

Test: the invalid bodies in `tests/unit/api/alarms_test.cpp`.
