# An outage or a step of the clocks expired every earlier estimate

K6 was documented: the first publication after an outage longer than the retention expired everything before it. A black-box test showed
that one publication while the clocks are a year ahead does the same, although no promise but the eighth depends on a clock.
To the log the two are identical, a publication long after the previous one.

| Option | Verdict |
|---|---|
| Compare with a monotonic clock | It restarts with the machine, and cannot help with an outage |
| Advance expiry by at most one period per publication | After an outage the history stays longer for good, and a shorter retention never takes effect |
| By at most two periods | Never catches up with a source that sends every fifth snapshot, and a lasting wrong clock still expires too much |
| **Count only the time with estimates** | Chosen. The stores hold what they were sized for, and no threshold says what an outage is |

Each commit record lists the gaps since the first retained snapshot. To bound it at eight, one gap is added to the next, which can
only delay expiry. Merging always the oldest was rejected on paper: under steady skips that entry moves forward for ever, and its
duration grows without bound. So the gap is chosen whose duration times its distance to the next is smallest.

Cost: up to about 110 bytes per commit record, and estimates that are older than the retention by the length of the outages.
Gaps from before the upgrade are [read from the log](outage-before-upgrade.md).

Tests: `ExpiryTest` in `tests/unit/protocol/retention_test.cpp`.
