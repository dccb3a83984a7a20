# The cost of the table of hypotheses

All readings here are simulated.

## The problem

With [the table](hypothesis-table.md), one thread needed 361 ms for a field snapshot of 40,000 buses, against 129 ms in release 0.3.0. A profile gave a quarter of all samples to `Fit`, a tenth to the tree solves, and
a tenth to building hypotheses. Counters, per snapshot of 272 feeders with 54,600 nodes, said why:

| Work | Count | Of use |
|---|---|---|
| Tables | 544 | The second only adds what the borders say. In 92% of the tables the feeder's own voltage readings know the head better than its observation does |
| Anomalies built and scored | 330,000 | 4% pass the screening |
| Columns solved on the whole feeder | 10,100 | 6,400 are of ties, which need 16 nodes of 200 |
| Members added to a fit | 106,000 | Most are the three common factors, whose long directions were projected again each time |
| Scores in the searches | 108,000 | Most are in 22 tables with gross errors and about 270 candidates each |

## What each change gained

The machine was too busy for timing, so these are instructions (callgrind) of the feeder steps, for six field snapshots of 4,000 buses. Release 0.3.0 has 558 million. They overrate `memset`.

| Change, in this order | Million instructions | Results |
|---|---|---|
| None | 1,777 | |
| The way up weighs the hypotheses, and keeps only the result. The way down builds a table only if a border could change that | 1,588 | No cause moves by 0.1, and no sigma by 5% |
| An anomaly is 2 by 2 algebra on one node, without allocations. Its logarithm is bounded by the bits of a double | 1,358 | The same |
| A common factor is one further unknown with a stored column. An open tie's columns are solved on its path. Potentials come from stored columns | 1,105 | The same |
| A closed tie's columns too, and an explanation keeps the fit of its fixed members | 1,075 | The same |
| The searches bound each gain before they score it. A selected anomaly reuses its columns | 1,038 | The same |
| The two sizes of a joint share a projection. A column's potentials are contiguous | 1,020 | The same |
| A feeder has load factors only if the estimate has them. Otherwise the table takes the estimate's variances | 965, from 1,026 | The scorer moves by at most 0.2 points. A few probabilities of meter faults differ |

On an idle 32-core AMD EPYC, alternately and five times each, the median `solve_ms` of nine field snapshots on one thread was 118.7 ms (115.1 to 120.6) for 4c5426b6, and 192.6 ms (191.3 to 197.1) for 29b78abf:
1.62 times as long, in place of 2.8. That includes the other changes of the estimator between those commits.

One mistake: the blocks were first kept in a Boost vector, to skip their initialization. Its allocator ignores an alignment of 32 bytes. jemalloc happened to provide it, so every system test passed, and the first unit test of the table crashed.

## When one table is enough

The way up keeps its result if the feeder's only border is its head, its own posterior of the head is narrower than 0.002 pu, no probable alternative moves the head by that much, and no other topology has a probability of 0.01.
The way down uses it if the estimate of the head is within 2 σ, and no outage is reported from above. Findings about open ties need no table. That holds for 162 of the 272 feeders.

The test was later extended to every border. The way up keeps its posterior at each border bus, so three phases and substations qualify too. For a closed tie, the coordinator already joins both sides' modes,
and now reports whether their χ² is below 7 without a further anomaly. A second table is then built for 12% of the feeders of 40,000 buses instead of 40%, and per phase for 47% instead of all.
On the field case of 4,000 buses that took the pass from 1,041 to 995 million instructions: 35 less for the second search, 20 less for tables, and 8 more on the way up. No score of 3,600 events got worse.
Most of the remaining ones have too few voltmeters to determine their head.

A screen that skips the first table was not built. At a fault rate of 0.5%, most feeders with hundreds of sensors have an anomaly to weigh (reasoning), and nearly all need the table for the modes of their ties.

## What failed, or was not built

| Idea | Result |
|---|---|
| The same test for feeders with further borders | Built, and removed before it was committed. It saved no table: 79 of the other 110 have a closed tie, whose other side is real information, and 23 are substations |
| Skip `limit_current_sigmas` without a highly loaded branch | No gain: most feeders have one |
| Keep the table for the way down | 1.4 kB per node, for at most 4% of the instructions (estimate). An earlier attempt lost 9% to page faults |
| Fold quiet laterals into their parents | About 7% (estimate). Each lateral still needs its blocks and their elimination, because the table cannot read the estimator's messages |

## What remains

The table has about 350 of the 965 million instructions: 128 to build and factorize it, 80 for the modes of ties, 55 for the search and 50 for the shifts. No function has over 5%.

- 250 of the 920 sides of ties are those of a substation toward a feeder's head, which no coordinator scores. The plan does not say which borders are heads.
- The builder repeats the conversion of the rows. Only one storage for the estimator and the table, with quiet laterals as the estimator's own messages, removes that.
