# Placing feeders by measured cost

## The problem

The first balancer counted buses and sensors, treated all workers alike, and rebuilt the placement from the largest feeder
down, keeping a previous worker while it had room. On separate machines a worker that returned got a third of its share, for
good: the large feeders filled the survivors, and every small one still had to keep a twin there. It also wrote placements
in the middle of a snapshot, and could make a worker the primary of a plan that it had not loaded.

## Balancing

The balancer now starts from the current placement, completes the feeders that lack a twin, and makes rounds of single
moves that must save 50%, 30%, 15%, 7% and 3% of a worker's time. The load that two twins share counts twice, which spreads
a failure over many survivors.

The first version counted the moved feeder twice on its source and once on its target, so nearly every move looked like a gain.

| Fraction of the load that moves | Ideal | Asymmetric rating | Symmetric rating |
|---|---|---|---|
| One of 10 workers leaves or returns, 200 feeders | 10% | up to 22% | up to 13.6% |
| One of 900 workers leaves, 1,400 feeders | 0.11% | 26% | under 0.6% |
| One of 900 workers leaves, 19,000 feeders | 0.11% | 1.2% | under 0.6% |

Over 20 failures and returns each on 3, 5 and 10 workers, total and primary loads stay within 10% of perfect balance. So
does the load after a further failure on 3 and 5 workers; on 10 it reaches 15.5%, where a pair shares only two feeders.
I had set the test's limits to 13% moved and 10% imbalance before measuring, and raised them to 14% and, for that load, 20%.

## Measuring

A pass's wall time depends on how many others share the core, so workers use thread CPU time. That misses a machine whose
cores are taken by other processes. The model is `time = planned cost × feeder factor / worker speed`. A report first gives
the worker's speed, as the median over its feeders, and the residuals then correct their factors.

In the unit test every second worker is half as fast, every tenth feeder costs five times its plan, and reports have 10% noise.

| Workers | Peak load over perfect balance: planned costs | After the first report | Final | Placements written |
|---|---|---|---|---|
| 5 | over 1.5 | 1.05 | 1.02 | 2 |
| 10 | over 1.5 | 1.11 | 1.06 | 2 |
| 40 | over 1.5 | 1.17 | 1.09 | 3 |

No further placement is written in 200 reports, with a restart of the estimator among them. This has not been measured on
real machines of different speeds.

Only the upward pass is timed, not a feeder's messages and writes. On five equal machines, a worker that returned took the
largest feeders and received 59 slice batches, against 120 on each other one. A measured constant per feeder is not built.

A deadband in each coordinator's memory was rejected on paper: two coordinators would hold values up to 20% apart and undo
each other's moves. So the values that a placement was computed from are stored in it, and the deadband is relative to those.

## Timings from primaries only

With [standby backups](twins-or-hedging.md#standby-backups) no feeder links two workers' timings. Scaling one worker's speed and its
feeders' factors alike then changes no time. The decay toward 1 moved along exactly that direction, until a worker with costly feeders
counted as slow. Each move revealed the error, and the drift began again. The unit test still fed both twins' timings, and hid this.

The test's scenario with 100 other seeds. Each cell has the placements written in all 100 runs of 200 reports after convergence, and the
mean peak load over perfect balance at their end.

| Timings | Model | 5 workers | 10 workers | 40 workers |
|---|---|---|---|---|
| Both twins | Speed from the running factors | 29; 1.05 | 31; 1.05 | 68; 1.08 |
| Primaries | The same | 131; 1.06 | 267; 1.08 | 900; 1.12 |
| Primaries | Speed from the stored factors | 15; 1.05 | 31; 1.06 | 56; 1.09 |
| Primaries | **Also a continuous deadband** | 23; 1.05 | 21; 1.07 | 26; 1.11 |
| Primaries | Instead 10% subtracted from every difference | 17; 1.05 | 24; 1.06 | 29; 1.11 |

The third row still wrote one placement with the test's seed. A stored value can be nearly 20% off, and noise that crosses the edge of a
hard deadband then changes it by all of that at once. The last two rows are alike, and the last fails with the test's seed.
On seeds 1 to 20, slower averages, faster ones and no decay did not help.

**"No further placement" above was a property of the test's seed**, and still is: a quarter to a half of the seeds had one before, and a
quarter have one now. They lower the true peak slightly on average, so I take them for real gains just below the required 5%, which noise lifts over it.

## Areas

Slices and reports are batched per pair of nodes, but the balancer scattered an area's 14 groups over up to 28 workers. A fixed
range of workers per area was rejected on paper, because the ranges shift whenever a worker fails. Instead a worker without
a group of the area is rated as if it had 30% of an area's cost more. In the unit test, with 100 areas:

| Workers | Workers per area | Peak load over perfect balance |
|---|---|---|
| 32 | 7.2 | 1.01 |
| 200 | 7.1 | 1.07 |
| 335 | 7.1 | 1.15 |
| 600 | 6.9 | 1.28 |

## Noise among hundreds of workers

With 150 workers on virtual machines, the placement was rewritten after more than half of the snapshots. The deadband is per
estimate, and the gain is that of the peak, so the chance that nothing seems worth moving vanishes as the cluster grows.
A wider deadband would only move that threshold. Now the delay until the next check grows fourfold with each such rewrite,
and halves with each check that finds none. Meanwhile a failure is handled with the stored costs, so it moves little else.

## The record

Deltas or pages for the record were designed and not built. At 4 million buses the unit of placement is a substation, so
the record has 1,400 entries; I estimate 45 kB with 900 workers. It is written only when workers or costs change, or a
switch creates or removes an entry, and it goes to gateways only.

## The rules in 0.4.0

| Quantity | Source |
|---|---|
| A feeder's cost | Its buses and sensors, times a factor that is learned from its CPU time |
| A worker's capacity | Its cores, times its measured speed. A new worker starts with the median |

Workers report the CPU times of their passes once in five snapshots. Coordinators balance each worker's total load, its load as a primary, and
that load after any one other worker has failed.

| Event | Effect |
|---|---|
| No coordinator has heard a worker for 2 s (above 250 nodes, 8 ms per node) | Its feeders get new backups |
| A coordinator does not hear another | The stores relay their heartbeats, so a cut between two sites moves nothing |
| A coordinator hears no majority of the stores | It moves nothing |
| A coordinator hears only its own machine's workers | One worker of another machine remains as their twin |
| A worker joins or returns | It takes its share from the most loaded ones |
| A cost or capacity differs from the stored one by more than 20% | The value in use approaches the measured one as the difference grows |
| Moves would lower the peak loads by more than 5% | They are made. While that repeats, the time between such placements grows from 5 to 320 periods |

A placement is written in the second half of a period, when no snapshot is normally in flight. At most one live twin of
a feeder moves at a time, and the twin that stays is the primary. A worker is sent only the list of its own plans, and
only when that list changes.
