# An activation lost or moved an open point

**Found by** an independent tester (models-4, 10, 12, 14).

**How it showed.** An open line closed when it became an `asym_line`. Removing one of two unnamed parallel lines gave its state to the other. Exchanged windings moved an open status. A split and renamed line lost its override.

**Cause.** The matching compared only within one component, trusted the IDs of a parallel group that had only lost members, knew only the reversal of two sides, and took a split under a new name for ambiguous.

**Fix.** Each rule runs again across the components of a family. If any ID has moved, a parallel group that has changed its size is ambiguous. A match has any order of sides, which also translates a sensor's terminal. A branch that keeps its ID and one node continues if the other node was inserted into it or taken out.

**Test.** `ElementMatchingTest`: `OpenPointOutlastsTheConversionOfItsBranch`, `RemovedParallelLineGivesItsStateToNoOther`, `StatusAndSensorStayAtTheirWinding`, `SplitLineContinuesUnderAnotherNameButAReplacedSpurDoesNot`.

**Cost.** A renumbering that also changes a parallel group is matched twice.
