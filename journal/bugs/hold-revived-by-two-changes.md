# Two changes within one frame's wait revived an ended hold

Found by black-box testing. One snapshot had a flow from before an earlier opening.

A point kept its two newest switching times. Both were after the snapshot, and the one that decided it was gone.

A point keeps the last change's time, and the maximum of all earlier ones, which applies to every snapshot. So a time can move forward but is never
lost. A longer list would only have needed more changes.

Test: `CollectorTest.LaterChangesDoNotReviveAnEndedHold`. Cost: two changes that are both after a waiting snapshot end its hold one snapshot early.
