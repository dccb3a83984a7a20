# Review of the calibration's areas, and of early planning

Black-box testing of [the areas in a calibration's index](bugs/calibration-of-all-areas.md), the selection in compute tasks, the early planning of a burst and the hedge for a silent partner.
Real processes ran on four cores of a loaded machine. **Nothing failed.**

## The calibration

An audit uses the same selection as a worker, so it cannot show a missing entry. The test therefore froze the calibration and replayed the same eight snapshots after each step: a lost correction would change their RMS error.
The network had 10,000 buses in four areas, under field conditions. The second model adds an island with the lowest IDs, which renumbers every area.

| Step | RMS error, pu |
|---|---|
| 0.3.0 without a calibration; after 200 snapshots | 7.66e-4; 5.46e-4 |
| The same data directory after the upgrade | 5.48e-4 |
| Four activations of the second model and four of the first. In three, one or both coordinators were killed, once with a store | 5.48e-4 each time |
| After 130 further snapshots, and then in the second model | 4.79e-4 both times |
| Rollbacks there to no calibration, to that of 0.3.0 and to the newest. Four killed a coordinator, and four a worker | 7.62e-4, 5.48e-4 and 4.79e-4 each time |

The kills followed each command by 50 ms to 1.3 s. The runs did not record whether one fell inside the reading of the proposals.

## Switching and faults

32,000 buses in areas of 2,000 had ten switchings per snapshot, a burst of 300, and a node killed or paused every 8 s: 60 of 60 hits, with a median wait of 227 ms.

## Tests

The simulator's check that an activation keeps the calibration now ignores the entries' areas, and only for activations and rollbacks. It is as strict, because its reference estimate applies every proposal.
