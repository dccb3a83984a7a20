# The calibration learned an outage or a closed tie as faults of good sensors

**Found by** black-box testing.

**How it showed.** After four minutes of an unreported outage, the busbar's voltage sensor was a `faulty_sensor`, and stayed ignored after the restoration. An unreported tie
got one to three good flow sensors listed, for 5 of 18 ties, and that calibration could end the suspicion of the feeder.

**Cause.** The only guard was the feeder's own suspect flag in each sample. The outage was not suspect, and a tie's flag is set in only some samples, or only in the neighbor.
A rejection in the mean estimate was then enough, although the prior odds of a sensor fault are 100 times those of a wrong switch, so the sensor loses whenever the readings cannot tell.

**Fix.** The pass now marks the outage. `FaultProof` lists nothing while the mean estimate suspects a switch. For a rejected flow it solves the mean snapshot once more, with a free
injection at each end of every open branch and without the published flows at the borders. The sensor is listed only if it is still rejected.

| Attempt | Ties with a false finding, in the reproduction's networks of seeds 1 to 8 |
|---|---|
| The pass's own list of unproven sensors, and its suspicion of a switch | 12 |
| With the further estimate | 0 |

The first attempt failed in two ways. A published flow at the head is the feeder's own value where the substation cannot judge, so it "confirmed" the rejection that it came from. And a tie
inside one feeder changes no flow at its head, so a good head sensor refutes nothing. Rules on paths in the tree could cover both, but would ignore the voltages, which the estimate uses.

**Tests.** `test_outage_of_a_substation_is_not_learned` and `test_closed_tie_*_is_not_learned` in `test_calibration_events.py`.

**Cost.** One more pass in a fit that rejects a flow. A faulty flow sensor that a tie could imitate is no longer listed, but each pass still rejects it.
