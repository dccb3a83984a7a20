# The offline command's time outside the estimator

`solve_ms` of `gridse estimate --updates` was 15 to 25 ms longer than the estimator's own pass, against a target of 45 ms
for both. The whole process took 0.44 s on the preset, of which the solve was about a tenth.

All figures are from a 32-core AMD EPYC VM that other work held at a load average of 14 to 75. Versions ran alternately.
The old version is `f39773d`. The output of 16 snapshots is byte for byte the same before and after.

## Readings

The lower bound is one sequential pass over 78,000 updates and catalog entries (20 MB) and 6 MB of written readings: 1 to
2 ms at an assumed 15 to 25 GB/s.

| Change | Samples of `perf`, in ms per snapshot |
|---|---|
| Parsing orders a scenario by sensor index, so conversion predicts each index | `find_sensor` 11.0 and sorting 2.6, now 0 |
| The phase count is a template parameter, and values are overlaid on the stack, not on a copy of the `Sensor` | At least 4.4, now 3.2 |
| `optional<ElementLocation>` is passed by reference; assembling it in a register stalled on store forwarding | 3.2, now 2.8 |
| `split_readings` does not initialize what it overwrites | 2.2, now 0.8 |

| Thread CPU time in ms, caches flushed, median of a run's snapshots | Old | New |
|---|---|---|
| Preset, three runs | 11.7, 14.1, 10.4 | 2.1, 1.8, 2.1 |
| Another seed, 2% dropouts | 9.1 | 2.9 |

The sort has moved out of `solve_ms` into parsing, which already looked up every ID and discarded the result. Parsing is no
slower (43 to 45 ms per scenario, now 35 to 42; with dropouts 39, now 40), because a bit vector has replaced the hash set
that found duplicates. Validation and unit conversion remain in `solve_ms`, and the gateways call the same `convert_update`.
A columnar catalog was not built: it could save 1 ms at most, and would need a second copy of the conversion rules.

## The process

| Change | Its own gain |
|---|---|
| Prefetch the output rows, which are in file order while the results are in zone order | `write_element` 32 ms per snapshot, now 5 |
| Inline `JsonWriter`'s appends | `write_key` 15, `write_value` 8 and `memmove` 13 ms became `write_raw` 12, 3 and 10 |
| Parse the file's buffer without a padded copy; build feeders and parse scenarios in parallel | Not timed separately. The copy took 10 to 20 ms and the feeders 35 ms of the main thread |
| Read and validate components in parallel | The last two columns below |

Wall time in seconds with `--threads 6`: median and range of five runs, or three at scale 10. The estimator also changed
between the first column and the others; without that change the first three rows at load 17 were 0.027, 0.23 and 0.39 s,
and the last 5.3 s. None of these files was used for the first profiles.

| Network | Load | Old | Without parallel reading | Final |
|---|---|---|---|---|
| `case533mt` | 17 | 0.029 (0.027 to 0.031) | 0.027 (0.026 to 0.027) | |
| `simbench-hv1` | 17 | 0.25 (0.23 to 0.27) | 0.23 (0.19 to 0.24) | |
| Preset, seed 78 | 17 | 0.42 (0.39 to 0.46) | 0.41 (0.28 to 0.46) | |
| Scale 10 | 14 | 6.8 (6.5 to 7.6) | 5.2 (4.6 to 5.4) | |
| `case533mt` | 55 | 0.042 (0.037 to 0.047) | 0.044 (0.040 to 0.063) | 0.048 (0.039 to 0.060) |
| `simbench-hv1` | 55 | 0.36 (0.28 to 0.49) | 0.33 (0.25 to 0.35) | 0.35 (0.35 to 0.37) |
| Preset, seed 78 | 54 | 0.51 (0.48 to 0.63) | 0.51 (0.43 to 0.54) | 0.43 (0.40 to 0.48) |
| Scale 10 | 42 | 6.3 (5.8 to 7.2) | 4.6 (4.2 to 5.5) | 4.4 (4.2 to 4.7) |

On the two smaller networks the differences are within the noise. `gridse up --network` with the preset had both gateways
ready after 1.8, 1.9 and 2.0 s at load 16, so it was not changed.

## Wrong guesses and rejected options

- Writing the output was assumed to dominate. A timeline of the main thread showed that half of the wall time passed
  before the first parallel step: 20 ms of dynamic linking, 90 of reading and simdjson, 95 of elements, 80 of validation
  and 90 of planning, of 650 under `perf`.
- The first prefetch changed nothing. It was alone in a function without side effects, whose call g++ presumably removed;
  in the loop itself it works.
- A third of the CPU time is in the kernel, with 63,000 page faults. jemalloc's `thp:always,oversize_threshold:0` gave 0.43,
  0.46, 0.79 and 1.12 s against 0.58 to 0.69 s, with system times from 0.12 to 1.05 s. That is too erratic, and the option
  would also apply to every node of a cluster. `oversize_threshold:0` alone gave 0.53 to 0.70 s. Larger thread caches gave
  278 to 411 ms per pass against 294 to 392 ms, with 2% dropouts.
- fmt takes 55 ms of CPU time per snapshot for the shortest form of doubles. It runs in parallel, and stays a library call.

Still serial are simdjson, two constructions of `ElementIndex`, the planner's graph and layout, and 35 ms of destructors.

## The comparison with power-grid-model

`benchmarks/peer.py` ran each side once, so a change of load could decide the result. It now alternates and divides adjacent
runs. Against 1.13.220, the newest release, on seed 79 at load 50 to 60, the ratio was 8.1 (6.1 to 10.6), and 1.7 (1.2 to 2.2)
with voltage sensors only at the sources. The peer's `update` (9.8 and 5.0 ms) is printed but not counted against it.
