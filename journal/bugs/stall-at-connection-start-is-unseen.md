# A stall at the start of a connection left an outdated state known

Found by the simulator (K130, seeds 78039957 and 81006219). A gateway connected during a stall, and the broker's queue overflowed behind the fetched states. The first acknowledgement then defined the link's
round trip, so it was not late, and the old states counted as known until the next probe showed the gap.

`LinkMonitor` now counts a silence after the first probe as a stall, which ends only with a second round trip. Its backlog counts toward a gap like any other. Both seeds and 78052439 passed after this change alone.

Test: `SilenceAtTheStartOfAConnectionIsAStallUntilASecondRoundTrip`. Later changes have moved the seeds' events.

Cost: a link with a round trip above 0.5 s needs one more round trip at the start, and can fetch its retained messages twice.
