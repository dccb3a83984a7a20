# With several areas, one pass missed the checker's limit more often

**Found by** the [replay of K9](tie-flow-turns-feeder.md) with two areas.

**How it showed.** 23 of 2,000 estimates were beyond a limit, by up to 8.7 times. With one area, 3 of 3,000 are.

**Cause.** The rotation of a group's or an area's factor was removed at an arbitrary border bus. An unknown flow through a tie turns the voltage readings against that bus.

**Fix.** Each such level takes the bus with the smallest variance of its magnitude as its anchor. The unknown flows add to that variance with the distance from the readings, so this is their center, and it follows the streams that delivered.
That leaves 8 of the 2,000. All 8 have a switch state that is reported late; without one, the misses fell from 13 to 0.

**Cost.** One more elimination and at most one more variable, in a level that has no phasor and several borders. A sparsely metered urban network of 40,000 buses took 154 to 164 ms on one thread, against 144 to 157 ms, on a loaded machine.

**Left.** One anchor cannot serve two sets of readings that turn against each other. For the three misses with one area, these changed nothing: the same choice of anchor in feeders, a tenth of the step that ends the sweeps, and one zone per feeder.
Only a second pass removes them.

**Test.** `test_one_pass_holds_for_an_unmeasured_flow_between_two_areas` fails without the fix.
