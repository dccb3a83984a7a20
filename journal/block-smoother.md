# One smoother for one to four conductors, and a flat profile

All readings here are simulated.

## The problem

One thread needed 193 ms for a field snapshot of 40,000 buses, against a goal of 48 ms. Per phase it needed over 2 s, against a goal of a sixth of power-grid-model's time. **Both goals are missed.** The per-phase pass takes
28% less time than before, and the balanced one 14% less. [The result](#result) has the figures.

| Share of a pass before this work, % | Balanced | Per phase |
|---|---|---|
| The table of hypotheses, with ties | 36 | 20 |
| Zones: QR and its covariances | 6 | 39 |
| Zones: smoother | 10 | 0 |
| Rows and start point | 8 | 12 |
| Fault tests, deferral, verdicts | 11 | 5 |
| Rank analysis | 3 | 3 |
| Feeder coordinators and root | 11 | 14 |
| Reports | 9 | 3 |

Per phase, every coupled row kept its variables in the QR, because the [smoother](zone-kernel.md) had scalar equations. The balanced pass had no step above 8%.

## Roofline

Operations are counted from the formulas. A core does two AVX-512 multiplications and two additions per cycle at 3 GHz, and streamed 14 GB/s from memory in a test loop.

| Resource | Balanced | Per phase |
|---|---|---|
| The smoother's 3.4 eliminations and 2.4 solutions per node | 3,000 operations per node: 2 ms | 60,000 per three-phase node: 25 ms |
| The table, the QR and all else, taken as three times the balanced smoother for each conductor | 6 ms | 15 ms |
| Memory: 2.2 kB per conductor on the way up, and 2 kB on the way down | 12 ms | 28 ms |
| Sum | 20 ms | 68 ms |

## The design

| Option | Verdict |
|---|---|
| A node in each lane, with blocks for two and three conductors | A zone is 22 nodes deep and fills 45% of the lanes, and mixed conductor counts need a queue each. Filling them takes all zones of a feeder in lockstep, and so another fault test, deferral and storage. Not built |
| **A matrix row in each register** | Built. A three-phase node has 12 by 12 matrices, so a row is one and a half registers. No transposes and no schedule, one template for all counts, and elementwise operations that give equal bits at every width |
| Keep the lane smoother beside it for one conductor | It is 3 to 4% of a balanced pass faster. It was removed in 970fad9a, because it is a second copy of the same equations |

- A node is the conductors of one bus or terminal. It is a leaf if each conductor has one wire, all wires lead to one parent, and each coil has one of the node's voltages. The parent's side may be a delta winding.
- The coefficients of a current in the balances follow from its drop row. The plan verifies that, and leaves anything else in the QR.
- A junction's balances have correlated errors. They enter the QR as one whitened block, with the node's voltage readings as a second.
- The inversion has 2 by 2 pivots in a fixed order. A scalar pivot can be 0, since a product of two covariances can have a negative diagonal.
- Covariances in doubles hold a floating zero sequence less exactly than the QR does. [One bug](bugs/junction-whitening.md) came from that.

The balanced results kept every published bit, on the preset and on three harsh, sparse or urban cases. Per phase, the sweeps give the QR's values to 2e-4 σ. The results differ from the earlier ones by up to 0.05 σ at p99,
because a row on a lateral is no longer deferred as if it were on the trunk.

## What each change gained

The machine had a load average of 25 to 110, and one program's time varied by 60% between runs. So two programs ran at once on one core, which resolves about 2%. Instructions are per bus, from callgrind with AVX2 and without `memset`.

| Change, in this order | Balanced | Per phase |
|---|---|---|
| Block smoother (970fad9a) | 4% slower; 28,400 to 29,900 instructions | 27% faster |
| Loads in place of prefetch instructions (404e2e88) | 1% | Not timed |
| The start's sweep as flat forms (5bac68a6) | | 14% of the samples to 5% |
| A queue of prefetches that the kernels drain (59a938a4) | 1.5%; 300 more instructions | None |
| The rank analysis takes only rows that can matter; exact terminals pass their state through; shorter linearization (ca0c4b0a, 14a39bec). Not timed apart | 2.5%; 30,200 to 28,600 | 1%. All so far: 299,000 to 165,000 instructions |
| The table: stored responses, a path's columns together, screening in lanes, no library calls (17c4c2d5 to f14c70d1) | 2%. Solves 1,300 to 780 instructions, screening 1,290 to 960 | 6% |
| A stack of scratch memory (ce7981fc) | 0 to 5%; the screening went from 1.4% of the samples to 0.9% | 2% |
| Phase moves listed once per plan (e1d2aab0) | | 10%, which a new hypothesis had just added |
| A hypothesis's equations in pairs (75cf5a5e) | None; 7% with `--meshing urban` | Not timed |

## What failed

| Attempt | Result |
|---|---|
| The whole library compiled for AVX2 | 1 to 5%, and it would drop older CPUs |
| Link-time optimization | At most 1% |
| Prefetching a zone's arrays just before their use, as before | The CPU drops most such requests. The way down spent 3.4% of a pass in three loads of the smoother. Real loads mostly moved that wait |
| A hypothesis's four equations in four lanes | As many instructions as before, and the same time on the preset. Looking up the covariances dominates |
| Stacking sooner only where a phase has no phasor | A wrong guess, see below |

With fewer deferred rows, the 8500-node feeder's error with exact readings rose from 3e-7 to 1.3e-5 pu. The smoother was not the cause. One of its feeders has a distortion of 0.0095, and had exceeded the limit of 0.01 only at a border
that deferred rows created. The error is about 0.15 times the squared distortion, so a per-phase feeder with a phasor now stacks its rows from 0.008. On the preset, where the phasors' noise causes the same distortion, that stacks 16 of 272 feeders instead of 7.
The first guess was an unmeasured phase, but that feeder has phasors on all three.

## Result

Against f0a576c7, the start of this work, on one shared core. The later commit also has the hypotheses and other changes that were added meanwhile.

| Median `solve_ms`, field conditions | Before | After |
|---|---|---|
| Balanced | 262 | 224 |
| `--meshing urban`, a rough figure because the runs overlapped less | 521 | 383 |
| Per phase | 2,093 | 1,506 |

The runs behind [docs/performance.md](../docs/performance.md#one-thread), alternating on an otherwise idle VM. They precede 75cf5a5e.

| Median `solve_ms` | 0.3.0 (4c5426b6) | 5c5adf03 |
|---|---|---|
| Clean | 112, 129, 111 | 152, 154, 209 |
| Field | 122, 177, 123 | 189, 178, 182 |
| Field, urban | 209, 212, 201 | 613, 536, 549 |
| Field, sparse | 146, 115, 110 | 186, 184, 249 |
| Field, scale 0.1 | 19, 19, 12 | 18, 24, 24 |
| Field, scale 10 | 1,458, 1,480, 1,525 | 2,238, 1,984, 2,205 |
| Field, per phase | | 1,125, 1,051, 1,147 |

That is 9 times the roofline, and 17 times per phase. The simplified per-phase network of `benchmarks/peer.py` gained nothing: 1,278 ms against 1,122 ms at f0a576c7, in one run on the loaded machine.
Its symmetric flow sensors keep their paths in the QR. Its RMS error, 2.5 times power-grid-model's, is no different at f0a576c7, and the cause was not examined.

## What stands in the way

A balanced pass has 27,000 instructions per bus. Counted by source line, the largest has 1% of them, and most have 20 to 100. Its time per bus is the same for 800 buses as for 40,000, so memory is not the main limit.
The goal of 48 ms leaves about 7,000 instructions, and the table alone has about 10,000.

| Remaining step | Gain, estimated from the profile |
|---|---|
| Rows, verdicts and solutions stored by field, and a feeder's zones in lockstep across the lanes. Every loop of the reports and of the table reads those structs | 13% |
| The table reads the smoother's messages, and has no tree of its own | 10% |
| The modes of a tie only when its other side asks for them | 7% |
| Two-ports in place of the QR between a zone's borders: three more products per node on the way up, and a jointly whitened block | 3%, and 5% per phase |
| Per phase: linearize a distorted feeder's zones again instead of stacking them | 8% |
| Per phase: flows measured at a voltage between conductors, which keep their paths in the QR | 5% where sensors are symmetric |

With `--meshing urban`, refitting the hypotheses for each loop (`refine_anomalies`) was about 30% of a pass before 75cf5a5e.

All of these steps together would not reach the goals. Those need fewer mechanisms per snapshot, not only faster ones.
