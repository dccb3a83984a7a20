# A device that answers only while stopped was withheld for good

Found by black-box testing. After a configuration change it delivered nothing.

The stop command was sent only without a valid configuration.

Requests that stay unanswered for `timeout_ms` now invalidate it. Stopping at once would interrupt the other PMUs of every
concentrator.

Test: `SessionTest.StopsADeviceThatIgnoresRequestsWhileItStreams`. Cost: none.
