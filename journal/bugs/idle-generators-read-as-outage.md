# Idle solar plants made whole substations suspect every night

**Found by** an independent tester, as accuracy-2.

**How it showed.** With metered generators at 0 and unmetered loads, 97% of the buses of 30 SimBench substations were suspect, and closed lines were named as open.

**Cause.** Each zero counted as an independent idle load, with a likelihood ratio of 6.7. A line sensor toward an idle generator had the same effect, because the generator counted as a load that is expected to have some power.

**Fix.** The zeros of a subtree's generators are one observation. Its ratio is `1 + r / (i + 1)²`, for the `r` running and `i` idle others of its tree. So it is 1 if none runs, and it never exceeds that of independent readings.
A zero flow toward generators alone counts only if most other generators run.

In 40 SimBench substations with head sensors and metered generators, the suspect buses and the further ones with error bars down to 0 pu:

| State | Before | Without the square | Now |
|---|---|---|---|
| All generators idle | 96.0%, 1.0% | 0, 0 | 0, 0 |
| 30% run | 43.1%, 7.8% | 0, 0.5% | 0, 0.1% |
| 60% run | 8.1%, 6.1% | 0, 2.2% | 0, 0.3% |
| All at 2% of their power | 17.8%, 13.5% | 0, 0 | 0, 0 |

Of 40 random openings by day, 1 now misleads, and none did before. At night 29 do; none did while 96% of all buses were suspect anyway.

**Options that were only reasoned through.**

| Option | Why not |
|---|---|
| A generator's zero is never evidence | It loses the outages by day, which the other generators reveal |
| A common idle probability with a beta prior | With 70% idle, three adjacent zeros pass the ratio of e, and get error bars down to 0 pu. Kinds of plants also cluster |
| The generators of other feeders as well | A feeder's table does not have their readings |

**What remains.** At night, an outage with only generators' sensors inside reads like no outage. It is now one of the events that no sensor shows (K110).

**Tests.** `tests/system/test_outage_evidence.py`: `test_idle_generators_show_no_outage`, and `test_generators_that_read_zero_while_all_others_run_show_an_outage` for the other direction.

**Cost.** One more pass over the nodes of a table. No format changes.

Together with the other fixes of outages and backfeeds, against the commit before them:

| Measurement | Before | After |
|---|---|---|
| 1,800 single events from seed 230000, dense / sparse / SCADA: misleading | 0.2 / 0.5 / 11.0% | The same |
| The same: false flags | 1.7 / 1.5 / 3.2% | The same |
| CPU time of `gridse estimate`, 10,000 buses, 6 snapshots, three runs on a loaded machine | 0.73 to 0.78 s | 0.59 to 0.71 s |
| The same per phase, 4,000 buses, 4 snapshots | 1.04 to 1.11 s | 1.00 to 1.24 s |

The nodes' values and sigmas of those two presets are identical. The later build has other changes too, so the times only show that the cost is within their noise.
