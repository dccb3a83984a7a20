# Reading and writing datasets

## Problem

Eighteen components with up to 52 attributes each must be read, validated, updated and written. Sensor values arrive in
three ways (network file, JSON update, binary frame) and must give the same bits in each, because digests of readings
decide whether twin workers agree. The whole `gridse estimate` process on 40,000 buses should take under 0.5 s.

All figures are from a shared 32-core AMD EPYC virtual machine at a load average of 6 to 24, so they are noisy.

## One declaration per attribute

| Option | Verdict |
|---|---|
| A reader, a writer and a validator per component | Not built: three copies of every attribute name |
| Tuples of member pointers, with templated readers | Not built: member pointers cannot reach `sides[1].sn` or one phase of a sensor |
| `bind_attributes(element)` returns names, pointers and valid ranges | Chosen: the parser and the writer see only that list |

An absent value is a `std::optional`, not a NaN. It doubles the size of a sensor's values, but a missing sigma cannot pass
as a number.

Wrong guess: that an asymmetric current sensor has per-phase sigmas, like a power sensor. No public validation case has
such a sensor, so nothing failed. Comparing the table with the metadata of power-grid-model 1.12.110 showed that they are
scalars. A two-node case with all six sensor components then matched that library's node results to 3e-13, relatively.

## Parser

CPU time on `simbench-hv1` (6.4 MB, 32,452 nodes), five runs:

| Step | ms |
|---|---|
| nlohmann-json, tree only | 265 to 278 |
| simdjson DOM, tree only | 32 |
| Whole `parse_network`, binding the attributes of each element | 98 to 127 |
| The same, binding once per list and assigning each element into the bound one | 67 to 99 |

The last row includes two small changes that were not timed apart: a reserved hash table, and a number conversion that no
longer returns an optional. simdjson's On-Demand API was not tried: `attributes` may follow `data` in a file, and it does
not fully validate the values that it skips. The DOM reports no error position, so a rejected text is parsed again by
nlohmann-json for the line and column.

## Binary frames

One frame of 56,036 sensors, decoded and validated into per-unit readings:

| Form | Bytes | Encode, ms | Decode, ms |
|---|---|---|---|
| Compact JSON | 1,307,512 | 20 to 24 | 8 to 12 |
| Binary columns | 1,120,756 | 1.6 to 2.9 | 3.6 to 4.2 |

That file's values are rounded, which flatters JSON. Rows carry sensor IDs, although a fixed order would save four bytes and
a hash lookup per row: a sender with an outdated sensor list would then shift every value to another sensor without any
error. Protobuf was passed over so that a sender needs only `ndarray.tobytes`.

## Whole process

The Cuvara preset has a 12.5 MB input. Its first profile, in ms: load 220, sensor catalog 38, planning and compilation 137,
solve 111, flows 41, ordering the output 32, formatting and writing 144.

| Change | Wall time in s, five alternating runs |
|---|---|
| First version | 0.73, 0.82, 0.84, 1.07, 1.28 |
| Binding once per list | 0.74, 0.79, 0.80, 0.85, 1.24 |
| Also: flows and formatting in parallel, output rows placed by index instead of sorted, catalog built during planning | 0.56, 0.58, 0.58, 0.63, 0.75 |

In a later series, compiling the feeders in parallel moved the median from 0.54 s (0.46 to 0.56) to 0.49 s (0.46 to 0.52).
With `--threads 1` the process takes 1.0 to 1.3 s, nearly half of it in the solver.

The kernel takes 40% of the load's samples, mostly for page faults, so allocator settings looked promising. They were not:
`glibc.malloc.hugetlb=1` gave loads of 137, 167 and 477 ms against 175 to 260 ms without it, and disabling `mmap` and
trimming changed the total by less than the noise. Neither is used. The largest remaining serial part is the load; reading
the components on separate threads is the next thing to try.

Each scenario is written as soon as it is solved, since one snapshot of `simbench-hv1` is already 27 MB of text. The updates
file is still parsed whole, so memory grows with the length of a batch.
