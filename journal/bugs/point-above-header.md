# A point above the header was dropped as a title

Found by black-box testing, with `points list`. Sorting a spreadsheet can move the header down, and the rows above it were lost without a message.

Every row above the header counted as a title. One that is a valid point is now refused. Reading it would also accept a
title that only looks like a point.

Test: `PointMapTest.RefusesAPointAboveTheHeader`. Cost: none.
