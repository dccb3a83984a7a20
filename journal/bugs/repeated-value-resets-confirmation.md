# Repeating an `on_change` value discarded its confirmations

Found by black-box testing. The value was replaced by its pseudo value at once.

A record with the same time replaced the confirmed one, and a message confirmed with the value's own time.

A repetition keeps the confirmation, and the message's time counts if it is later.

Test: `CollectorTest.RepeatedOnChangeValueKeepsItsConfirmations`. Cost: none.
