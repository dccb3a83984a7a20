# `Q` hid the quality `q`, and `T` the time `t`

Found by black-box testing. Invalid and hour-old values were measured.

Keys were indexed in lower case, and only the first of two was kept.

All are kept and checked. A key that a row names is chosen by its spelling, or refused as ambiguous.

Test: `CollectorTest.KeyThatDiffersInCaseHidesNoQualityOrTime` and `NamedKeyIsTheOneWithItsSpelling`. Cost: none.
