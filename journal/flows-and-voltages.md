# Flows do not follow from the published voltages

A black-box test found that the worst branch's flow, computed from the published voltages, is off by 46% of (|p| + 10 kW) on exact readings. The published flows were right.

On 800 clean buses, with the line's series impedance alone:

| Estimate | Median line | Worst line |
|---|---|---|
| Default | 3e-5 | 0.48 |
| `--converge`, which does not round | 8e-7 | 8e-4 |
| `--keep-bad-data`, likewise | 3e-7 | 7e-4 |

So the cause is the rounding to σ/4,096. A finer one would not help real grids, where each flow also has its branch's model error. The manual now tells clients to use the published flows.
An exported case has no flows, so it cannot contradict its voltages.
