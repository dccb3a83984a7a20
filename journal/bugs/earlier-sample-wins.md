# An earlier sample beat the one for the snapshot

Found by black-box testing. A sample 100 ms before the snapshot was used instead of the exact one. An invalid sample 5 ms after
it was replaced by the previous value.

The first sample within the tolerance stood, and an invalid one counted as absent.

The nearest stands, and an invalid one allows only a pseudo value. A frame with a sample from before the snapshot waits until a
nearer one can no longer follow. Learning which meters are fast would save that wait, but be wrong once after every start.

Test: `CollectorTest.UsesTheValueThatIsNearestToTheSnapshot` and `InvalidValueForTheSnapshotIsNotReplacedByAHeldOne`. Cost: such a
frame waits twice its sample's lead, up to 200 ms by default.
