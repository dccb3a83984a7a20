# An energized bay node was `deenergized` and not suspect

**Found by** black-box testing. A feeder's breaker was wrongly reported open, while its first line showed 2.7 MW. The feeder was suspect, but the node between the breaker and the line was not.

**Cause.** That node belongs to the substation, and the sensor to the feeder. A de-energized border has no variable that could carry the evidence.

**Fix.** Such a branch joins the list of open branches that show a flow, which reaches all feeders. Each marks its de-energized section at that branch, unless zero voltages in it outvote the flow.

**Test.** `test_node_behind_a_breaker_that_is_wrongly_reported_open_is_suspect`.

**Cost.** A frozen flow at the head of a de-energized feeder marks the bay node's zone, even if the feeder's own voltages refute it.
