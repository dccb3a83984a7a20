# A replayer's part counted a rightly withheld bus of another region as a miss

**Found by** an independent tester, at a million buses on 90 machines: 25 of 75 snapshots were misses with five withheld buses, whose zone had `no_readings`.

**Cause.** The estimate was right, and the replayer wrong. A closed tie between two regions puts five buses of one region into a feeder of the other. Their meters' stream was down.
When switching made them a zone of their own, that zone had no reading. The part that reads the feeder does not generate their region, and counted every unknown bus as measured and determined.

**Wrong guesses.** I searched for a difference between the rank analysis and the matching. There was none in 29 offline snapshots of 80,000 and a million buses, and none on a cluster of one region in four parts.
Only the tester's own network and parts showed it, on one machine with a period of 20 s. The part with the miss was not the one that generates those buses.

**Fix.** A withheld bus that a part does not know is unmeasured if the estimate's `missing_streams` has a stream that the part does not know either. The part that sends that stream counts a lost frame if its own feeders lacked it.
Generating the other region would be exact, but would add a region's time and memory to a replayer in the middle of a run.

**Test.** `EstimateAssessment.ExcusesAWithheldBusOfAnotherRegionOnlyIfAStreamOfAnotherRegionIsMissing`.
