# Two faulty flow sensors far apart made their substation suspect

**Found** in [an earlier fix](feeders-below-suspect-substation.md).

**Cause.** A contradicted zero flow and any other contradicted flow of one child counted as an open parallel branch. A child can be a substation, or a whole area.

**Fix.** The two must be measured at one bus. Inside a feeder, the loops of its tree still decide.

**Test.** `test_faulty_flows_at_different_buses_are_no_open_loop`. **Cost.** Parallel lines between two feeders that are measured at opposite ends count as two contradictions, and no longer as a cluster.
