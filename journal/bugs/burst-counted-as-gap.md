# A large burst was counted as a gap

Found by black-box testing. A burst of 300 KB on a link of 200 KB/s arrived whole, but made the switch states unknown.

Any 16 KB that were read while the answer to a probe was 500 ms overdue counted as a possible overflow of the broker's queue. A burst
that takes that long is such a backlog.

While input arrives, the probes reach the broker and test its queue themselves: mosquitto's `packet__queue` drops answers like messages.
So a backlog is a gap only after 500 ms without input, and only up to the answer to the first probe after that silence.

Test: `test_burst_that_arrives_whole_is_no_gap`, `test_burst_that_overflows_the_brokers_queue_is_a_gap` and `LinkMonitorTest.Burst*`.
Cost: a broker that drops messages but never answers is caught only after a silence.
