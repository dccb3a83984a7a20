# Silent streams made the estimate of tied substations diverge

**Found by** black-box testing.

**How it showed.** In a chain of substations with closed ties and no flow sensors, two or three silent streams gave 2.18 ± 0.002 pu for a true 1.02, in zones that were not suspect.

**Cause.** Only magnitudes and the sources' wide priors limit the flow through the chain, and one direction of it rotates the voltages without changing their magnitudes.
A trace of the root's sweeps showed Gauss-Newton oscillating in that direction, with steps of 0.4 to 1.8 pu, up to the last sweep. The last step was then added in rectangular coordinates, where a rotation by `d`
multiplies a magnitude by `√(1 + d²)`. The linear residuals do not show that, and to a feeder it is a common factor, which its `linearization` test ignores.

**Fix.**

- Above the feeders, a sweep that would rotate a voltage by over 0.05 rad is repeated with damping: the step of each current between two children gets the prior `0 ± capacity / 2`. The damping stays until the level's last elimination.
  A group or area cannot know the step that the root will ask for, so it also damps its factor if an angle is uncertain by 0.01 rad.
- On the way down, each coordinator computes the second-order error of its last step. If that exceeds 0.0025 pu and the bus's sigma, the feeders there are suspect.
  So is the whole fragment of a group or area that has such an error, or inherits one. This uses the count of contradictions at a border, so the messages are unchanged, and the reason is `residuals`.

| Of 2,000 snapshots of 200 random chains | Wrong and not suspect | Suspect | Withheld buses |
|---|---|---|---|
| Before | 50 | 3 | 16,021 |
| 50 sweeps instead of 6 | 48 | 2 | 15,915 |
| Only the check of the last step | 0 | 55 | 16,021 |
| Both parts | 0 | 2 | 15,243 |
| Three substations per area, before | 41 | 4 | 15,499 |
| The same, after | 0 | 2 | 15,243 |

| Attempt | Why it failed |
|---|---|
| A sigma of 4 capacities | 16 wrong snapshots remained |
| A sigma of 1 capacity | With several areas, errors of 0.017 pu remained |
| A sigma of 0.25 capacities | It halved a real, unmeasured overload of the ties in 5 of 2,000 snapshots, against 1 |
| Damping an area only after a large step of its own | 13 wrong snapshots remained |
| Damping every current of a level, also that of a deferred tap | It broke `test_implausible_flow.py` |
| Comparing the error with the published sigma | After a large rotation, that sigma includes the angle's. 48 wrong snapshots remained |

**Cost.** A damped flow stays nearer to its start, and its sigma is smaller than the readings alone give. With source angles of up to ±0.1 rad and several areas, one of 2,000 snapshots has less than half of a real loading above 1.2, against none before.
The missed overloads stayed at 10, and the wrong snapshots fell from 31 to 0. With one area, the missed overloads stayed at 10 and the false ones fell from 3 to 0. The field benchmark with urban meshing has the same figures as before (4,000 buses, ten seeds from 71000).

**Left.** With ratings far above the real flows, such as 30 kA, or 1 kA with several areas, the damping can be too weak, and the zones are then suspect. The repeated passes of `--converge` are not damped.

**Tests.** `tests/system/test_tied_substations.py`. Five of the six cases of the first test fail without the fix. The second test's three scenarios have wrong buses outside suspect zones with the damping alone.
