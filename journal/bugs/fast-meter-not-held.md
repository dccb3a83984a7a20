# A fast meter never had a held value

Found by black-box testing. A meter that reported every 500 ms, off the snapshot's time, was replaced by its pseudo value in
every snapshot.

Only the two newest values were kept, and both were later than the snapshot.

The newest value of each of the last three periods is kept, which does not depend on the meter's rate.

Test: `CollectorTest.HoldsTheLastValueOfAMeterThatReportsSeveralTimesWithinTheWait`. Cost: one more record per held point.
