# Fewer instructions and less memory in the zones

All readings here are simulated. This continues [repeated-fits.md](repeated-fits.md), for the rows, the levels and the linear algebra.

## The problem

One thread took 180 ms for a field snapshot of 40,000 buses, against a goal of 90 ms, and of half of power-grid-model's time on every shape. **Both goals are missed.**
This work takes 4 to 6% off a balanced pass, up to 26% off a per-phase one, and a quarter off a compiled plan. It also found why ten times the buses took 14 times as long.

The machine had a load average of 40 to 70, and one program's time varied by 70%. So two programs ran at once on one core, on each of two cores, and a figure is the ratio of their median CPU times.
That resolves about 2%. Instructions are per bus, from callgrind with AVX2 and without `memset`, on the field preset at scale 0.1.

## What bounds a pass

| Measurement | Result | Conclusion |
|---|---|---|
| A radial network of 121 buses, which stays in the L2 cache, and one of 36,000 | 3.2 and 3.9 µs per bus | Memory is a fifth of the time |
| The fastest and the median pass of the small one | 1.8 and 3.2 µs per bus | A busy machine nearly halves a core's throughput, presumably through the other hardware thread |
| Profile-guided optimization, trained on two other cases | 0.96 to 0.98 | Code layout and inlining are not the limit |
| The largest function, `eliminate_laterals` | 10% of the time, 12% of the instructions | The profile is flat |

So a pass is bound by its 26,200 instructions per bus. Half of the time needs half of them, and no loop has more than 1,200.

## What each change gained

| Change | Its own gain |
|---|---|
| A line's `B` is written directly, with the covariance formed after the rotation. Its row's statistics are derived only on the way down. Balances use complex products instead of matrices | `eliminate_laterals` 3,125 to 2,540 instructions, `solve_laterals` 1,284 to 1,240 |
| `Problem::select_rows` narrows a loop over a zone's rows to their kinds. The deferral has one loop instead of two, and a zone's rows are filled with AVX2 | `defer_rows` 312 to 155, `set_start_point` 351 to 277, `build_zone_problems` with `reset_row` 1,023 to 938 |
| Both together, with reserved vectors | Field 0.965 and 0.966, rural 0.946 and 0.959, per phase 0.940 and 0.943 |
| [Sensor terminals in the smoother](#sensor-terminals), per phase at 4,000 buses | Symmetric flow sensors 0.865 and 0.901; with symmetric voltmeters too 0.752 and 0.733; asymmetric sensors 1.015 and 1.004 |
| `gridse estimate` keeps its freed pages, at 400,000 buses | 3,077 to 2,465 ms in separate runs; 69,000 page faults per pass to 2 |

| Allocated per 40,000 buses, MB | Before | After |
|---|---|---|
| Compiled plans: no vector keeps spare capacity | 51.3 | 37.7 |
| Partitions after one pass | 20.8 | 16.9 |
| A pass between the ways up and down | 60.6 | 57.9 |
| A warm offline estimator with its planner | 103.3 | 82.2 |

A cache now drops a partition that four passes have not used. Before, it filled all six entries in the long run, and a worker held 51 MB of them.

The first three changes move only the last bits. On seven cases, balanced and per phase, no status, flag or rejection changed, and no magnitude by more than 1e-7 pu.

## Ten times the buses

| Share of a pass, % | 40,000 buses | 400,000 |
|---|---|---|
| The kernel: page faults | 0.6 | 8.2 |
| The root, which solves all ties of one area | 6.4 | 11.5 |
| Of that, `distribute_corrections`, which searched all variables for each tie | below 0.3 | 1.6 |

A pass frees hundreds of megabytes at its end. jemalloc returns large blocks to the kernel at once, and the others gradually, so the longer the pass, the more it must fault in again.
`oversize_threshold:0` alone halved the faults, and `dirty_decay_ms:-1` removed the rest.

## Sensor terminals

A symmetric or line-to-line sensor has the voltage of a terminal, which is an exact sum over the conductors of its bus. That terminal's current was in no balance, so it was no leaf, and its whole path stayed in the QR.

- The current, which is 0, is now in the balances, as that of a load between phases is. So the terminal is a leaf.
- A flow at such a terminal would join two subtrees. The smoother substitutes the terminal's drop row for its voltage, so the flow is an observation of its branch alone.
- If that branch stays in the trunk, the terminal does too.

These flows are now deferred by the rule for laterals, as asymmetric and balanced ones are. That changes single verdicts in both directions. With voltmeters only at the sources, on 4,000 buses and four snapshots per seed:

| | Before | After |
|---|---|---|
| 30 field seeds: RMS error, pu | 5.775e-3 | 5.763e-3 |
| Coverage | 97.3% | 97.3% |
| Suspect zones | 627 | 551: fewer in four seeds, more in three |
| Rejected values | 1,174 | 1,170 |
| 10 clean seeds: RMS error, and suspect zones | 1.180e-3, 44 | 1.181e-3, 44 |

Of eight other seeds, two had more suspect zones and one fewer. In one of them a faulty flow sensor on a lateral was no longer rejected, and its feeder was suspect instead.

## What failed, and wrong guesses

| Attempt | Result |
|---|---|
| Profile-guided optimization | 2 to 4% for a second build of the library. g++ 12 also crashes on `faults.cpp` with it. Not adopted |
| A fifth fewer instructions in `eliminate_laterals` was expected to save a fifth of its time | About 7%. Its linearizations run at one instruction per cycle, presumably because they visit the rows in the tree's order |
| `FrameAlignment` with AVX2 | It crashed in the unit tests only. `boost::container::small_vector` ignores the alignment of `Matrix2` on the heap, and jemalloc had hidden that. It now has `std::allocator` |

`border_disagreement_sigma` is sensitive to rounding. On a harsh case, the old program moved it by over 0.01 in 104 of 1,284 zones, and by up to 0.6, when all readings were multiplied by 1 + 2e-15.
The new last bits moved it in 105, by up to 1.4. The likely cause is the residual of a factor's heavy constraint rows. It was not examined further.

## Result

At af54c959, which also has the faster table of hypotheses. The load average was 60 to 105, so only the ratios mean anything. The field preset took 179, 204 and 183 ms, against 264, 263 and 244 ms at 9549eddd on the next core.

| `benchmarks/peer.py`, clean input: power-grid-model 1.13.220's time over gridse's | All sensors | Voltmeters only at the sources |
|---|---|---|
| Preset | 4.52 (4.12 to 4.83) | 0.70 (0.63 to 0.83) |
| `--meshing urban` | 3.05 (2.86 to 3.37) | 0.53 (0.41 to 0.55) |
| `benchmarks/rural_network.py` | 1.89 (1.77 to 1.96) | 0.65 (0.64 to 0.66) |
| Per phase | | 1.84 (1.74 to 1.97) |

The peer's version matters. With 1.12.110 the preset's ratios were 9.7 and 5.0, and the rural network's 1.2 and 0.5.

## What stands in the way

| Instructions per bus, after this work | |
|---|---|
| Smoother: 3.4 eliminations and 2.4 solutions per node | 3,800 |
| QR and covariances of trunks, feeders and the root | 3,400 |
| Rows, start point, steps and deferral | 1,900 |
| Fault tests and verdicts | 1,500 |
| Rank analysis | 700 |

These 11,300 are nearly the whole budget of 90 ms, which is about 13,000, before the table of hypotheses and the reports. A node in each SIMD lane would save at most 1,000 more, since a zone fills 45% of the lanes.
With voltmeters only at the sources, power-grid-model's linear method needs about 2.4 µs per bus of the preset, without error bars or tests. Half of that is about what the smoother and the QR alone take.

Of the 113 MB of plans, partitions and one pass, the rows have 25, their sources 11, the terms 8 and two copies of the variables 15. Two thirds of a variable are evidence that only a border needs, so moving that would save 9 MB.
