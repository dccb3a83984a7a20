# Response formats

## Problem

Six resources (estimate, zone, flows, sensors, inputs, history) each need JSON, CSV and a binary form, and the three must
agree bit for bit. Direct writers would be 18 functions.

## Decision

Each resource builds tables of typed columns once, and three generic encoders write them. A system test decodes all three
forms and compares the values.

| Binary form | Assessment (not built, except the last) |
|---|---|
| Arrow IPC | The standard, but a large dependency for four column types, in the server and in every client |
| Protobuf with packed arrays | Already a dependency, but a client needs generated code, and NumPy cannot map the arrays |
| A fixed struct layout | Smallest, but each new column is a new format version |
| JSON header with NumPy dtypes, then aligned columns | Chosen: an 11-line decoder, and clients ignore new columns |

For 40,000 buses on a saturated machine, a read that fetches and encodes takes 29 ms in binary (1.4 MB), 46 ms in JSON
(4.0 MB) and 64 ms in CSV (4.3 MB); the worst of five were 38, 47 and 205 ms.

## Row order

Zone order is free, but switching changes it, so a client could not subtract two snapshots' arrays. Rows are therefore
sorted by ID, on the critical path. 40,000 rows of 48 bytes with random IDs, 21 alternating runs:

| Sort | Median | Maximum |
|---|---|---|
| `std::ranges::stable_sort` of the rows | 3.9 ms | 4.9 ms |
| `std::ranges::sort` of (ID, index) keys | 3.4 ms | 4.7 ms |
| Boost's `integer_sort` of those keys (chosen) | 1.5 ms | 3.5 ms |

Sorting keys instead of rows gains little by itself; avoiding the comparisons does. Caching the permutation per layout
would remove the rest, but not when a switch changes in every snapshot.
