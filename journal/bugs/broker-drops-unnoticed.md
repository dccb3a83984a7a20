# A broker's silent drop lost a switch report for good

Found by black-box testing. A link stalled for 3 s under 3 MB/s. The breaker's retained `open` was never logged, and no
state was unknown.

A broker with a full queue drops QoS 0 messages without a disconnect, and only a disconnect made states unknown.

The probes ([bugs/waiting-switch-report.md](waiting-switch-report.md)) show a gap: an answer is lost, or a silence ends with a
backlog larger than a socket's default buffer. A gap, a disconnect and the gateway's own drops raise one counter, on which switch
states, confirmations and frame ranks depend. The retained messages are then requested again by name.

Options: QoS 1 has the same queue limit. Reconnecting at each stall is simpler, but discards the backlog with its unretained
reports. Counting the messages between two probes would be exact for a known queue size, but a burst of 39,000 topics exceeds it
in every snapshot although socket buffers absorb it. Every stall as a gap would make unretained states unknown after each hiccup
of a quiet link.

Test: `test_state_that_the_broker_dropped_is_fetched_again` and `LinkMonitorTest`. Cost: an overflow that loses no answer
is still unnoticed without a silence of 500 ms ([bugs/burst-counted-as-gap.md](burst-counted-as-gap.md)).
