# Review of speculative attempts and cold backups

An independent test tried to break [speculative attempts](speculative-attempts.md), the backups that compile only when they run, and the workers' new order of passes.
`benchmarks/time_breakdown.py` ran three loopback hosts with TLS and several areas on four cores of a heavily loaded machine, with switching in every snapshot.

| Buses | Input | Faults | Hits |
|---|---|---|---|
| 20,000 | 2% of the streams absent in each snapshot, and a burst of 200 events | A host killed or paused every 10 s | 40 of 40 |
| 10,000 | Some meters late by a random time up to 750 ms | A host killed or paused every 8 s | 30 of 30. No bus was unmeasured, so no speculative attempt seems to have displaced a timely frame |
| 20,000 | Field conditions, 3% of the streams absent, and some meters late by up to 900 ms | A node killed or paused every 6 s | 33 of 35 |

No snapshot was skipped, and the 95% intervals covered 94.9 to 96.0% of the true voltages.

## Finding

Both misses had about 100 of 350 zones stale, with no worker or coordinator faulty. A large group's factor arrived 160 to 200 ms after its request, just behind the factor cutoff, and the incomplete attempt won.
Frames that keep arriving until the input cutoff leave such a group no earlier factor to fall back on. The machine's load lengthened the passes, and the run was not repeated on a quiet one.

## Tests

No test was loosened. The disabled test of a slow cluster's first snapshot is now a regular one.
The later change that repeats no request for a factor with all known frames was only read.
