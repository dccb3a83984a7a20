# Replaying 4 million buses from many processes

## Problem

At 100 times the preset, one process needed 60 s for the network and 11 to 16 s per snapshot. Restricting it to some
streams was not enough: the network-wide power flow alone took 3.3 to 5.8 s, and the layout drew from one random sequence,
so a substation could not be built without all earlier ones. The parts must not communicate, or a fault test would test
the load generator. The truth must be exact, or the estimator would flag the borders. And the preset had to stay as it
was, because every accuracy figure rests on it.

## Options

| Option | Result |
|---|---|
| A precomputed cycle of snapshots | Not built. 150 snapshots are 10 GB of voltages to distribute, and a short cycle hides a value from another snapshot |
| Every part solves the 110 kV grid with aggregated loads | Not built. Exact loads include each substation's losses, and closed ties couple the 20 kV grids too |
| Prescribed voltages at every substation and tie end | Not built. It changes the preset, and a part needs its neighbors' layouts to find the ties |
| Unconnected copies of the preset | Not built. The coordinator's border problem would decompose, which is what the test is about |
| **Regions that meet at a prescribed node in the middle of each crossing line** | Chosen |

A region is a block of 5 by 3 substations of the same lattice as before. The preset is exactly one such block, so it has no
border, and four switched snapshots of it have the same SHA-256 as before the change.

Prescribing both ends of a crossing line needs the neighbor's node, and so its whole layout. One shared node at a position
that follows from the lattice needs nothing. Each side has its own half of the line and its own generator there, so no
reading depends on the other side either. In the power flow, the node's row becomes `U = U_border`, and the generator's
power is computed afterwards. Given only the powers, power-grid-model reproduces the truth at scale 10 to 2.3e-11 pu.

What it costs in realism, at scale 8:

| | Before | With regions |
|---|---|---|
| Infeeds | 15 | 18 |
| Voltage range | 0.899 to 1.074 pu | 0.899 to 1.080 pu |
| Standard deviation of the 110 kV angles | 0.0068 rad | 0.0041 rad |
| Border generators at 110 kV | | 156; median 10 MVA, largest 37 |
| Border generators at 20 kV | | 46; median 1.4 MVA, largest 3.7 |

The 20 kV borders were at 1.0 pu in that run, and absorbed 0.6 Mvar on average; they are now at 1.01 pu. The effect of a
switch ends at its region's border, and no load is transferred across it. Open ties between regions are left out: their
border node would be energized from one side only, so the other side would not know its voltage.

## Parts

A part is a range of substations, not of regions, so that 1,000 parts are possible at scale 100. It solves each region
that it touches, 18 ms per snapshot for a part of one substation, and draws noise only for its own streams.

A part reads by feeder and not by the cluster's area, because it has the truth of its own regions only. The planner and
load transfers move buses between feeders, so no part knows how many buses it must receive. The report checks the sum.

With one event per snapshot and 100 regions, each region has one or two events in a run of 150. All would have been the
first of its list, a tie. So each region starts at another index of the list.

## Writing the network file

Each region is formatted by the existing writer, and the element lists are joined as text through a temporary file. A
compact element's attributes are declared once per file, and differ between regions when one steps a tap and another
opens a transformer. The later region's elements are then written as objects. Scale 100 takes 407 MB on four threads.

## Checking the promises at that size

The checker's solve takes 30 s per snapshot at 40,000 buses, and one Python process cannot send 21,800 frames. It now also
runs as an observer of a few substations, and takes their frames from `generate --part`.

| Oracle for a substation | Result on nine estimates at 68,000 buses |
|---|---|
| The truth | The replayer does that for every bus. It is accurate only to several sigma |
| WLS on the substation's own readings | Its sigmas are up to 2.6 times the published ones, so only a statistical tolerance is sound |
| **The same, with the outside neighbors and the buses next to them fixed at their published values** | Within 7e-6 pu of the published magnitudes |

The last is exact because the optimum is also optimal in any subset of its unknowns. Two layers must be fixed: a
neighbor's injection involves the first inside bus too. That was 3 to 21 buses of about 3,000. It cannot see an error
of the fixed buses that was propagated correctly, so the second solve runs as well.

The two solves only bracket the standard deviations: the lower bound of the compared buses was between 0 and 99.6% of the
published value, and the upper one between 100.3 and 262%. A double count of a few percent is therefore found only at
the buses that their own feeder determines. The exact value would need the covariance of the fixed buses, which the API
does not publish.

### Every bus

One substation is 0.07% of that network, and observers did not compare their results. A whole area as a scope would need
30 s per solve, and 12 million Python dictionaries for 150 snapshots of frames. But promises 2 to 5 need no frames. So a second
kind of observer reads a whole area in the binary form, and finds the zones at its borders from the topology. Exchanging
border values through the summaries would have been larger than asking the cluster for those buses by ID.

On 120,000 buses in three areas, with both twins of some groups paused and a gateway killed, 150 snapshots gave 19 million
bus statuses and 12,000 comparisons across a border. Each summary had 12 to 14 kB.

**Failed: finding a double count by comparing sigmas over time.** A substation that the coordinator counts twice should
lower the smallest sigmas by several percent, and sigmas seemed to depend only on the sensors and the switch states. The check
required each to be within 2% of its lower quartile. It passed at 800 buses and caught a planted 4%. On the run above it
reported 40 of 450 estimates, by up to 7%, while the bounds of the two solves held. The smallest sigmas oscillate over about
ten snapshots. The likely cause is that a current phasor has separate variances for its real and imaginary parts, which
change as it turns. That is as large as the effect to be found, so the check was removed. The double count at that level
is tested by the whole checker on a small network with several areas.
