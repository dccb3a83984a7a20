# The generator and the replayer

Every accuracy and latency figure rests on these two, so an error here looks like an error of the estimator. Timings are
from one thread of a 32-core AMD EPYC machine at a load average of about 20.

## The same bytes on every machine

Several replayer processes must later agree on one truth without communicating, and a failing seed must reproduce on
another machine. Three things prevent that by default.

- **libm.** glibc picks its `exp`, `sin` and `log` by CPU feature. On one machine, with and without
  `GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2`, a million arguments gave 721, 670 and 85 different results. Rounding the
  output would hide most of that, but the power flow amplifies a last-bit change and the truth is written to 1e-11.
  Chosen: power series in exactly rounded operations, within 4e-15 of libm.
- **`<random>` distributions** differ between standard libraries, and a sequential engine makes each value depend on all
  earlier draws. Chosen: SplitMix64 keyed by (seed, purpose, snapshot, element). It also means that `--gross-errors`
  changes no other reading, so a run with bad data can be compared with its clean twin.
- **Switch state.** A random walk over switches needs the whole history. Chosen: a fixed list of operations with disjoint
  elements, and a sliding window over it. Two load transfers between the same feeders could form an island, so each feeder
  takes part in at most one.

A test pins the digest of a small case. Four snapshots of the full preset gave equal bytes from the release build (also with
glibc's FMA variants disabled), `g++ -O0` and `clang++ -O2 -march=native`. The guess that `-ffp-contract=off` suffices was
wrong: with `-march=native`, g++ 12 vectorizes complex products into `vfmaddsub` anyway, and `-O2` and `-O3` each gave other
bytes. Adding `-fno-tree-vectorize` restores them. Only x86-64 has been tried.

## The power flow

| Option | Result |
|---|---|
| Backward-forward sweep | Not built: the network has 62 loops, or 447 with dense meshing. |
| Newton-Raphson | power-grid-model 1.12 takes 137 ms per snapshot with a switch in each. |
| Current injection with a library's sparse LU | Not built: supernodal kernels depend on cache size and BLAS. |
| **Current injection with a fixed-order LU** | 15 ms per solve, plus 4.5 ms to refactorize after a switch. |

The symbolic pattern includes open branches, so switching never repeats the ordering. Each solve starts from the no-load
voltages. A warm start would be faster, but a snapshot's last bits would then depend on its predecessor. The largest
distance from power-grid-model over ten switched snapshots is 2.9e-11 pu on the preset, and 1.6e-11 with dense meshing at
0.84 pu. The generator shares its branch models with the estimator, so that comparison is their outside check too.

power-grid-model 1.12.110 crashed with a segmentation fault on the preset. It does so only when the power flow's output
includes `sym_current_sensor`, so the tests name the output components.

## A wrong guess: noise of current sensors

power-grid-model treats a current as two independent rectangular values. Polar noise would correlate them, so the first
version drew rectangular noise with PGM's variances at the true phasor. Its test passed, because the test made the same
assumption. The estimator then rejected about 7 clean current sensors per snapshot.

A reader derives the variances from the *reading*. Where the current is not much larger than `i_sigma`, the radial sigma
is up to 100 times the tangential one, and the noise turns the reading so that the small sigma lands on the noisy axis.
With the test corrected, the worst clean value was off by 102 sigma.

- Sigmas proportional to each line's nominal current, and no sensor on idle lines: not built. Switching and solar
  generation still take currents through zero.
- **Solve `reading = truth + sigma(reading) * n`** by bisection on the reading's angle. The normalized error is then `n`
  by construction, at any current. All groups pass the Kolmogorov-Smirnov test and stay under 5.5 sigma.

## Layout

Substations sit on a jittered triangular lattice. Each feeder owns a sector of its substation's Voronoi cell, and grows by
routing from its nearest node to a random point in it. That fills the map with few crossings, line lengths follow from
the coordinates, and ties are short because neighbors really are adjacent. The file gives no feeders or zones: the
planner finds 190 feeders and 697 zones by itself, and 19,000 and 69,748 at scale 100.

## The replayer

- The wait starts at the snapshot's time, not at the send, so a late replayer cannot improve the figure.
- Snapshots are prepared on a second thread 1.4 periods ahead. Preparing at the previous snapshot's time would compete with
  the cluster on a shared machine exactly while it is being measured.
- Frames, reads and topology changes share one primitive: two copies, retries, first success wins. Reads use a long poll
  for one snapshot, which needs no resumption state, unlike an event stream.
- A restarted replayer reads the topology log and sends the difference. Resetting only its own switches would miss those
  that a run with other files had changed.

Networks above scale 1 and their replay are in [distributed-replay.md](distributed-replay.md).

## The preset in detail

The manual had these details until it was shortened. The replayer sends the first copies of all frames, to each gateway in turn, before the second ones.

### The preset

| Property | With seed 1 |
|---|---|
| Size | 40,000 buses, 14 substations, 190 feeders; the planner draws 697 zones |
| Voltage levels | two 400 kV infeeds, a meshed 110 kV grid, 20 kV feeders, 732 grids at 400 V |
| Transformers | clock 0, 5 and 11; off-nominal taps; two in parallel in each substation |
| Lines | from 1 m to several kilometres; urban cables and rural overhead lines |
| Ties | within and between substations; one in seven closed, the others open at either end or both |
| Injections | a fifth of the buses have no load; one feeder in six has heavy solar back-feed |
| De-energized | one 400 V grid in 300 (101 buses) |
| Voltages | 0.91 to 1.06 pu; all angles advance by about 0.44 rad per snapshot, and wrap |
| Measurements | 119,897 values from 78,738 sensors in 218 streams |
| Streams | `Almora-pmu` and `Almora-rtu` per substation, `Almora-F01-meters` per feeder |
| Identification | IDs scattered below 10⁹, a name for every bus, planar coordinates in metres |

Per phase, the loads of the 20 kV grid lie between phases. An overhead lateral with less than 400 kVA has two phases, a 400 V cable with less than 25 kVA has one, and so have 70% of the other
customers below 12 kVA. Laterals with a tie keep three. With seed 1, 1% of the phases are below 0.92 pu.

### Larger networks

Above scale 1, the network consists of regions of up to 15 substations, each built like the preset. The 110 kV lines and the closed ties between regions have a border bus at their middle, with one generator for each side.
Its voltage follows from the seed, and each generator supplies what its half of the line takes: typically 10 MVA at 110 kV and 1 MVA at 20 kV. So each region is solved alone, and the truth is still an exact power flow of the whole network.
The regions take turns at switching. The effect of a switch ends at the border buses, and no load is transferred across them.

### Options

The options down to `--loading` determine the network. A replay must use the values that the cluster's network was generated with.

| Option | Effect |
|---|---|
| `--seed S` | Default 1. |
| `--scale K` | One connected network of 40,000 K buses, for K from 0.005 to 1000. At least 2 substations and 6 feeders. |
| `--metering sparse` | See the sensor table. Observable in every switch state. |
| `--meshing dense` | Three times the ties, four in seven closed: over 400 closed ties at scale 1. |
| `--meshing urban` | Four times the ties, five in seven closed: about four closed ties per feeder. |
| `--loading extreme` | Scales load and generation until the voltages span 0.85 to 1.1 pu. |
| `--switch-every N` | One event every N snapshots: a tie closes or opens, up to 60 buses move to another feeder or substation, a tap steps, a 400 V grid is switched off or on, or the oldest such change is reverted. |
| `--switch-events N` | N events instead of one at each of those times. The regions of a large network take turns. |
| `--burst-at I --burst-events N` | N more events at the snapshot with index I. |
| `--unreported-switch-every N` | In every Nth snapshot, one switch or tap is not in its reported state. |
| `--gross-errors F` | Each sensor has a gross error with probability F, drawn anew for each snapshot. |
| `--first-snapshot I`, `--snapshot-step N`, `--load-factor X` | Only for `generate`: it writes the snapshots I, I + N and so on, with X times the loads. |
| `--sensor-dropout F`, `--stream-dropout F` | Likewise for a sensor or a whole stream that delivers nothing. |
