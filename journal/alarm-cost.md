# The cost of alarms

## Problem

In release 0.3.0 alarms took 200 ms of CPU time per snapshot of 40,000 buses. The [examinations](kept-causes.md) that replaced its exposures had never been measured at that size. They took **1,300 ms**,
45% of the whole cluster. Each loaded and solved a substation of 2,000 to 7,000 buses several times, and about 12 ran in every snapshot, although only 2 alarms cleared in 24 snapshots:

| Per snapshot | Trigger | What it mostly was |
|---|---|---|
| 4 or 5 doubted feeders | Any rejected reading that only its prior contradicts | A household's meter, far from any limit |
| 2 to 7 comparisons | An element that leaves an alarm | The end of a delay that a voltmeter's spike had started |
| 1 to 3 confirmations | An unconfirmed alarm whose value has changed | The same result again |
| The inputs of 20 to 28 feeders, twice | A current that has fallen by 30% | Households |

The goal was 15 ms. A solve takes about 7 µs per bus, so that allows five solves of one feeder.

## Design

| Rule | Reason |
|---|---|
| An examination tries the alarm's feeder, then its neighbors, then the full scope | A small scope may only give the answer that more readings cannot take back: confirmed, violated, or recovered. For a recovery the other feeders count as lost readings, and what the small scope misses of the published violation is added to its value |
| A doubt needs an element that it could move past its limit | To trust a reading moves a value by at most its normalized residual times the value's sigma |
| A negative result stands until the value or sigma changes | Most doubts persist |
| Optional examinations have budgets in buses, one per purpose | The average cost is then bounded, whatever the network does |
| The owner of a zone stores evidence that no setting affects: a bound of its loadings, and its zero readings | The gateway derives flows, and reads inputs, only where these call for it |
| One snapshot's examinations have 8 periods | They run at background priority. After a miss, none starts until the late ones have ended |
| An area reads other areas' alarms only after it has exchanged nodes | Before, each growth of an alarm read all areas. A key with the exchange's snapshot makes a lagging area read them too |

## Options that I rejected, by reasoning

| Option | Why not |
|---|---|
| Compare with the limits on the workers | The settings would have to be in the topology version. The screening that remains on the gateway takes 3 ms |
| Find a lone sensor from the owner's factorization | It needs the covariance of each alarmed element with each row, and the owner does not know the elements. It is the remaining way to make confirmations cheap |
| Examine a doubt only after it has lasted for the delay | It doubles the delay of such alarms, or raises them on a spike |

## Results

`alarm_benchmark`, field conditions, one run each on a busy machine. The figures are its own clock, which includes 7 to 10 ms of copying by the benchmark and the first confirmation of every alarm.

| Commit | Change | Snapshots | ms per snapshot |
|---|---|---|---|
| 0b02672d | | 24 | 1,207 |
| addcea66 | Small scopes, the test of a doubt, remembered results, a shared budget, zero readings. Not timed apart | 90 | 46 |
| 44b75faf | The bound of the loadings, and elements sought in their alarm's feeder first: by `perf`, the screening fell from 16 to 2.9 ms | 100 | 30 |
| ffb481b6 | A budget per purpose: comparisons rose from 1.5 to 7.8 ms | 100 | 35 to 53, with the load of the machine |

On a cluster, by `perf` on both gateways in 30 snapshots, with one switch per snapshot. One run each, on four busy cores:

| ms per snapshot | 0b02672d | 44b75faf | ffb481b6 |
|---|---|---|---|
| Examinations | About 1,200 | 8.2 | 18.7 |
| Screening and the search for elements | 30 | 4.0 | 4.0 |
| Scopes, etcd, and samples that name no purpose | About 65 | 6.3 | 6.8 |
| **Alarms on the gateways** | **1,296** | **18.5** | **29.5** |
| The gateways' whole CPU time | 1,551 | 154 | 156 |

The zero readings cost the workers another 2.4 ms; the bound was not timed. **The goal is missed by a factor of two.** The window began 17 snapshots after the start, so it includes the budgets' initial allowance.
The etcd traffic was not measured with many areas; a unit test counts the reads.

| Seeded cluster tests | 0b02672d | Now |
|---|---|---|
| Wrong clears | 4 of 199 in seeds 101 to 106 | 0 of 495 in seeds 101 to 112, and none held ([bug](bugs/alarm-clears-on-other-seeds.md)) |
| 108 true overloads: raised; confirmed | 108; 61 | 108; 60 |
| 162 faulty sensors: raised; confirmed | 102; 0 | 102; 0 |
| 54 openings | 37 | 37 |

On the preset, 100 snapshots raise 37 confirmed alarms, all true, and 15 unconfirmed ones, all false. There were 5 of the latter in 90 snapshots before the estimator's sigmas covered the faults of lone voltmeters.

## What failed

| Version | Result |
|---|---|
| The normalized residual bounds the effect of trusting a reading | A meter at six times the rating has a residual of 0.15, because that allows for a load beyond its prior. The deviation over the sigma of the currents at its bus counts too |
| With kept causes, a shift is compared with the published distance from the limit | That value drifts under its wide sigma, and cleared an alarm. The distance is now that of the estimate without causes |
| Load each ring of a scope when it is needed | With slow reads, three round trips made the evaluation lag until the other gateway took over. The loader finds the rings from the plans |
| One budget for all optional examinations | It was cheapest, because doubts used it up and no optional comparison ever ran. That could hold an alarm for ever |
| One deadline for a whole backlog | 6 of 8 short recoveries were missed under lag. Causes were also written too late: they now follow each snapshot |
| An area is related to those that have alarms in it | Two areas whose elements are both in a third took the same element. An area with elements elsewhere reads all |
| I expected small scopes to speed up the unit tests | Their networks have three feeders, so `AlarmFollowsThePowerFlow` first became slower: confirmations were 57% of it. It now takes 41 s in ten cases instead of 49 s in one, and the estimator's own gains are part of that |

The two unit tests that allowed one more snapshot no longer do: an element leaves as soon as the estimate with its remaining causes shows the recovery, and that estimate need not pass the deadband again.

## What remains

- Under persistent doubts, the full scope of one is examined about once in 100 snapshots, so a violation that only other substations reveal can be raised minutes late.
- The kept causes of all areas are still one blob. No run above changed it.
- After an exchange, an area reads all areas until each has stored that snapshot, and for as long as it has elements elsewhere.
- Per phase, a bus counts with its worst phase, but no loading has a bound, and no cluster test covers it.
- `src/alarms` grew from 3,087 to 3,557 lines.
