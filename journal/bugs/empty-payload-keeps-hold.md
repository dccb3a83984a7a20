# An empty payload did not end a hold

Found by black-box testing. The last value stayed `held`.

Every empty payload was skipped as the deletion of a retained message.

It now invalidates its topic's points. A deletion cannot be told from it, and withdraws the value too.

Test: `test_refused_message_ends_the_hold_and_the_known_state`. Cost: none.
