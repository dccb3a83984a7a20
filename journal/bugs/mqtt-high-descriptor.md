# A gateway with over 1,000 connections never reconnected to its broker

Found by black-box testing. Each attempt failed with "Invalid function arguments", and every snapshot was skipped.

`mosquitto_loop` uses `select`, and refuses a descriptor of 1,024 or more.

The connection polls the socket itself. The library's wake-up socket is private, so a publisher wakes the thread through an
eventfd.

Test: `test_broker_connection_works_with_a_high_descriptor`. Cost: none.
