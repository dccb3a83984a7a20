# Which withheld buses make a miss

## Problem

A snapshot is a miss if a bus is withheld that the delivered readings determine. The replayer excused only zones without any reading, and scored
0 of 62 at `--scale 15 --conditions field`: 139 buses were `sigma_above_limit` in every estimate.

The first diagnosis was a double outage, of an RTU and a meter stream. In snapshot 5, only the meter stream `Kalada-F02-meters` is down. The 139 buses
have 318 sensors in it, and four flow readings of the working RTU, which made their zones count as measured. No voltage reading is within eight
branches of them, and four flows cannot determine 139 voltages. So the rule was wrong, and not the estimate.

## Options

| Excuse a withheld bus | Verdict |
|---|---|
| If the estimate gives the reason `sigma_above_limit` | The cluster would judge itself |
| If its zone has no voltage reading | Excuses zones that their power meters determine |
| If no chain of flows leads to it from a voltage reading | Excuses buses between two voltage readings, which the loads' meters determine |
| By the estimator's rank analysis | Exact, but it would repeat that code's errors |
| **If a maximum matching of nodes to equations can omit it** | Chosen: 130 lines that share nothing with the estimator, and err toward a miss |

The matching counts a magnitude as a phasor, and dependent equations as independent. It runs only for a snapshot with a withheld bus in a measured zone.

## Check

Three meshed networks of 800 buses lost 70% of their readings. Of the 906 buses that the estimator's exact analysis determines, the rule excused none.
Of the other 1,494 it excused 1,271. `test_replay.py` repeats this. The snapshot above is a hit with 139 unmeasured buses.

With `--part`, a replayer does not know the other parts' readings, so a bus that only they determine, through a closed tie, would be excused.
It does not know the buses of other regions at all. [One of those is excused](bugs/part-misses-foreign-bus.md) if the estimate lacks a stream of such a region.
An independent tester noted that `missing_streams` covers the whole network, so one outage in any other region excuses all such buses. The rule errs toward a hit there.
A stale zone still counts, and so does a lost frame, in the part that sent it. Restricting the excuse to the streams of the areas that the part reads would narrow it, and is untried.
