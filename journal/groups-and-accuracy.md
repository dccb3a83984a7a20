# Groups and accuracy

## Problem

With one factor per substation ([scaling](scaling.md)), one published sigma at scale 10 differed by 14% from the ungrouped pass, and
the RMS error under 2% gross errors was 20% higher. A driver that runs both passes on the same snapshots and compares every bus
showed that both were much worse than those samples.

## Gross errors

A group decided every reading that its feeders had deferred. But it cannot check a load of 1000 times its value if a tie to
another group could supply it, nor a high-voltage flow on its border. It kept them. The root could then only downweight the whole
group, which left errors of up to 0.15 pu in zones marked suspect.

RMS error in pu, over 10 snapshots of the preset (seed 32) and 6 with dense meshing (seed 34):

| A group passes on to the root | Preset | Dense meshing | Root's buses, clean preset |
|---|---|---|---|
| Nothing | 9.2e-4 | 2.8e-3 | |
| **Flows between its border buses, and outsized injections of feeders that touch its border** | 5.0e-4 | 3.2e-4 | 33 |
| Also the head and tie flows of those feeders | 5.0e-4 | 3.1e-4 | 86, with border voltages |
| Also every flow with one end on the border | 3.4e-4 | 3.1e-4 | 88, with border voltages |
| All that those feeders deferred | 3.4e-4 | 4.5e-4 | 91 |
| No groups | 5.2e-4 | 3.0e-4 | |

The chosen rule adds no border bus on clean data. The preset's 5e-4 comes from one snapshot that was also wrong without groups.
Since 48c7044 fixed that, the preset has 2.95e-4 with groups and 2.94e-4 without.

The first trial of these rules gained almost nothing, which suggested that a group must repeat its search on the way down. The real
cause was a line that presumed outsized injections wrong and so overwrote their deferral.

## Standard deviations

The 14% could not be reproduced: two clean snapshots at scale 10 agree to 0.1%. Drop-outs exposed three causes, of which any could
have been that one.

| Cause | Effect | Fix |
|---|---|---|
| A root with weak buses solved only under `kPolarFactors`. That Jacobian gives the right covariance, but its steps are wrong by 7e-4 pu if a factor's linearization point is 0.017 away, as a group's is. Sigmas were then widened for a nonlinearity that did not exist | Up to 16 times too large with 10% of the streams missing | The root solves both linearizations, and the widening uses the nearer one |
| A group's exact rows leaked undetermined angles into magnitudes | Up to 5 times, and 114 other statuses, with 10% of the sensors missing | `BorderFactor::polar_rows` |
| The widening also applied to well-determined levels, with or without groups | A few buses up to 3 times too large on clean data with dense meshing | It applies only beside weak buses or unmeasured injections |

Sending exact steps with the polar covariance would save each feeder a second covariance pass. It made 25 clean zones suspect.

## What remains

| Input | Largest difference of a magnitude, pu | Of a sigma |
|---|---|---|
| Clean, also at scale 10 | 1.4e-5 | 0.1% |
| 10% of the streams missing | 4.8e-5 | 3% |
| 2% or 10% of the sensors missing | 2.1e-3; the RMS errors are equal | 66%, at a few buses whose sigma is widened; 6% without the widening |
| 2% gross errors | 5.2e-3 | 11 times on the preset and 290 times with dense meshing. The geometric means are 1% and 14% larger |

The root still downweights a whole group where the ungrouped pass downweights one feeder. With dense meshing and gross errors,
511 zones are suspect instead of 460.
