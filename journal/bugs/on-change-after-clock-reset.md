# A replaced `on_change` value was confirmed without limit

Found by black-box testing. A meter restarted and reported with a slow clock. Its later heartbeats confirmed the previous value.

A value older than the newest was dropped without a trace.

If it differs, the newest is no longer confirmed. Using the older-stamped value instead would be wrong for a delayed message.

Test: `CollectorTest.OlderDifferentValueEndsTheConfirmation`. Cost: none.
