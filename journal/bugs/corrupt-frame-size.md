# A corrupt FRAMESIZE discarded 5 s of valid frames

Found by black-box testing. Three snapshots were skipped.

The splitter waited for the announced size.

It stops waiting when a complete data frame with the previous one's header and a valid checksum follows. Refusing other sizes
would hide a changed configuration.

Test: `FrameTest.CorruptFrameSizeLosesOnlyItsFrame`. Cost: none.
