# One meter's bad message ended every confirmation of the broker

Found by black-box testing. All steady `on_change` points expired after one `offline`.

A fault of one topic raised the source's interruption count.

It now affects only that topic's points.

Test: `CollectorTest.OneMetersFaultDoesNotEndAnothersConfirmation`. Cost: none.
