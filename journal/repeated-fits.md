# Repeated fits in the table of hypotheses

All readings here are simulated.

## The problem

After [the block smoother](block-smoother.md), one thread took 549 ms for a field snapshot of 40,000 buses with `--meshing urban`, against 209 ms in release 0.3.0. A profile of the call tree put 29% of that pass into `Fit::append_pivots`.
`refine_anomalies` fitted each subset of its `k` anomalies anew: `k² / 2` members per step, each against all pivots of up to six loops and four observed ties.

**Urban meshes now take 30% less time, and the other cases 2 to 5% less. One thread is still slower than 0.3.0 in every case.** [docs/performance.md](../docs/performance.md#one-thread) has the final figures.

## What each change gained

The machine had a load average of 20 to 95, and one program's time varied by 60%. So both programs ran at once on one core, with `solve_ms` in CPU time. A figure is the median ratio of their snapshots in one run, which resolves about 2%.
The cases are those of seed 7301 under field conditions.

| Change, in this order | Urban | Per phase | Preset |
|---|---|---|---|
| The fixed members are eliminated once. A Gauss-Jordan exchange on that Schur complement scores each removal and addition (ef5e947e) | 0.82 | 0.96 | 1.00 |
| An opening's four directions are adjacent in each column, so one load replaces four lookups (5f8312b8) | 0.96 | 0.98 | 0.98 |
| A feeder's ties share the reported fit and the paths of the closed ones. A prediction eliminates all its equations together, and a ranking keeps its fit (28fea046) | 0.98 | 0.97 | 0.97 |
| The searches extend and reuse their fits (daef60f6) | 0.98 | 1.00 | 1.00 |
| A coordinator joins two modes in SIMD lanes, with one logarithm per observation (daef60f6) | 0.98 | 1.00 | 1.02 |

The exchange is its own inverse, but each step starts from the Schur complement again. The pivots span many orders of magnitude, and undoing one would lose digits.
An earlier attempt with four equations in four lanes had gained nothing, because it kept the lookups.

| All together, against the same commit without them | Ratios by run |
|---|---|
| Field, urban | 0.75, 0.66, 0.70 |
| Field | 0.94, 0.98, 0.96 |
| Field, per phase | 0.96, 0.91, 0.95 |
| Clean | 0.96, 0.97, 0.95 |
| Clean, voltmeters only at the sources | 0.95, 0.97, 0.98 |
| The per-phase network of `benchmarks/peer.py` | 0.97, 0.98, 0.99 |
| Not profiled, with unreported switching: harsh and urban at 12,000 buses; sparse and densely meshed; harsh, urban and per phase at 4,000 | 0.84; 0.91; 0.57 |

On the three cases of the first table and those of the last row, every published voltage, sigma and flow kept its bits. The probability of a cause moved by at most 2e-8.

## What failed

| Attempt | Ratios by run |
|---|---|
| Larger inlining limits, `-fno-trapping-math` and `-fno-plt` | 0.98 to 1.00 |
| jemalloc's thread cache for blocks up to 256 kB. The allocator has 8% of the samples, and no caller has 1% | 0.97 in the first run, and then 0.95 to 1.01 with a median of 1.00 |
| jemalloc keeps huge blocks, since the root had 1% of page faults | 1.00 to 1.02 |
| The wide QR reflects two panels in one loop, to hide the latency of its sums | 0.98 to 1.01 |

## Distance from the roofline

The [roofline](block-smoother.md#roofline) is 20 ms, and 68 ms per phase. On the loaded machine the preset took 178 ms and 863 ms: 9 and 13 times that.

| Share of the samples after the first change, % | Preset | Urban | Per phase | Voltmeters only at the sources |
|---|---|---|---|---|
| Building the tables | 10 | 9 | 9 | 18 |
| The modes of ties | 10 | 10 | 8 | 9 |
| Searching, weighing and mixing hypotheses | 11 | 24 | 10 | 6 |
| The root | 4 | 17 | 5 | 11 |
| Rows, zones, feeder coordinators and reports | 65 | 40 | 68 | 56 |

So without any hypothesis the preset would be about as fast as 0.3.0, and no faster. By source line, the largest share of the time is 1.1%, and 2.2% per phase: the smoother's inversion.
No further change of one loop can therefore gain more than the measurement resolves.

Little work depends only on the plan. The partitions are cached, and their misses, about 2%, come from deferred rows that change with the faults. These repetitions remain:

| Repetition | Share | Why it stays |
|---|---|---|
| Without voltmeters, nearly every feeder builds its table again on the way down | 9% | The level of its head changes the power of its shunts, and so the scores. Keeping the table [was slower](hypothesis-table-speed.md#what-failed-or-was-not-built) |
| The way down eliminates the laterals again | 4% | Their state is larger than the rows |
| The root solves a second time without the meters' fault terms | 3 to 4% with many closed ties or few voltmeters | It cannot know which feeders have an overload that needs the result |
| The rank analysis | 2 to 3% | It depends on which readings are delivered and rejected |

The [larger steps](block-smoother.md#what-stands-in-the-way) change how rows are stored, and were not built.
