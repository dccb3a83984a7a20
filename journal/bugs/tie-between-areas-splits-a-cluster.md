# A wrong state at a tie between areas was no longer flagged

**Found by** an independent tester of [the count by feeder](distant-faults-form-a-cluster.md), with 632 wrong states near the borders of four areas. A line before a closed tie was reported open:
78 buses were over 6 sigma and up to 0.014 pu off outside the suspect zones. One area had none, nor had the code before that change.

**Cause.** The head flows of both feeders are rejected, and only both together are a cluster at the tie. One area adds them. With areas, each group counted only its own feeder, on the way down.

**Fix.** A group passes the count of the feeder at a tie's end upward with that tie's current. The level that eliminates the tie adds both sides, and each group then replaces its share with the count of the final verdicts.
Of eight snapshots of that network, six had such buses before and two after.

**A second case.** On one sparsely metered dense mesh, an open tie that is reported closed left up to 102 such buses, 0.009 pu off, where one area has up to 28, and none in half of the snapshots. Only the root rejects the flows there: two heads at each of the tie's busbars. Marking all borders of a group with a cluster, our first guess, changed nothing, since no cluster formed.
The root now counts the further contradicted flows at a tie's busbar for that tie. The misleading buses of those ten snapshots fell from 373 to 57, against 83 in one area. The false flags of 720 events in two areas stayed the same.

**What remains (K270).** Two of the ten snapshots still have 19 and 37 buses up to 0.006 pu off, against 0 and 1 in one area. Before the count by feeder they were covered, with over 100 zones suspect.

**Cost.** One byte per border variable in the nodes' messages.

**Test.** `test_offline_areas.py::test_wrong_state_at_a_tie_between_areas_leaves_no_unflagged_error`, whose last case is expected to fail.
