# The order of frames decided which values were frozen

**Found by** an independent tester's fault run. Another predicted the case with an activation.

**How it showed.** A frame that had overtaken its predecessor had the values of two snapshots earlier, and 698 sensors were listed as frozen.

**Cause.** A frame was marked on arrival, against the last frame that had arrived. After an activation, early frames were marked again against histories that already had their successors.

**Fix.** An early frame is accepted at once, but marked, routed and announced only when the previous snapshot is decided or past its input cutoff. Other streams' changes count by snapshot, not by arrival.

**Test.** `EarlyFramesTest`, and `FreezeDetectorTest.OrderOfTheStreamsWithinASnapshotHasNoEffect`.

**Cost.** Workers begin an early snapshot at most about one period ahead, instead of up to 5 s. Until then only the gateways have its frames. Punctual frames do not wait.
