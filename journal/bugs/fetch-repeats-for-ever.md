# Fetching the retained messages caused the next gap

Found by black-box testing. After one gap, a gateway fetched 1,200 topics of 10 KB over 1 MB/s again and again, and at least 400
states were always unknown.

The first guess was that the fetch counted as a [burst](burst-counted-as-gap.md), but a fetch was already exempt. The gaps were real.
A SUBSCRIBE without an answer after 500 ms was sent again, although the answer only waited behind the previous batch. The repeated
batches overflowed the broker's queue. With topics of 5 KB they fitted, and 1,200 topics took 4,000 messages.

A request is now repeated only after a later probe has been answered, which shows that its own answer is lost.

Test: `test_fetch_over_a_slow_link_is_no_new_gap`. Cost: none.
