# A feeder took the load of a neighbor that was wrongly reported open

**Symptom.** `events.py`, seed 50956: a sparsely metered feeder was 0.011 pu, or 6.6 σ, too low, and not suspect.

**Cause.** The substation's flow included the load of a feeder whose head was reported open. The estimate gave that to the unmetered loads of another feeder, and rejected that one's head sensor.
The error bars did not cover a rejected head flow, since the other side judges it.

**Fix.** They do while any open branch carries a flow. Covering the substation's own rejected flows too made its busbar suspect for nothing.

**Test.** `test_combined_events_leave_no_misleading_value[50956]`.
