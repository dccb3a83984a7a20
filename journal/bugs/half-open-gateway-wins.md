# A gateway with a stalled connection won with an emptier frame

Found by a review (K25), and reproduced by a black-box test. The fourth snapshot of a stall had a pseudo value, although the other gateway
had the measurement.

The stalled gateway took the source's points for stopped, and no longer waited for them.

A source whose probes ([bugs/waiting-switch-report.md](waiting-switch-report.md)) or data frames are 500 ms overdue is in an
outage, so its frames have the last rank.

Test: `CollectorTest.FrameOfAStalledSourceKeepsTheLastRank`. Cost: none.
