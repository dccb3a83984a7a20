# A small backfed flow refuted the open conductor above it

**Found by** the search for what the [fix of K33](backfed-conductor-not-suspect.md) leaves (J8), with OpenDSS as the truth.

**How it showed.** One conductor of a trunk line opened, with line sensors but no voltmeter beyond it. Its phase was published at about 1.04 pu, up to 0.94 pu off and without a flag, even if a sensor at the opening read exactly 0.

**Cause.** Every flow that is not zero refuted all outages above it. But loads between phases keep a small flow in an open wire.

**Fix.** A flow below half of each other phase of its sensor refutes nothing. Under an outage above it, it is 0 ± 0.15 of those phases.

| Sensors beyond the opening, on IEEE 13 and 123 | Misleading before | After |
|---|---|---|
| Power flows | 17 of 73 | 1 |
| Ammeters | 11 of 73 | 11 |
| Load meters | 12 of 90 | 12 |

In 480 scenarios without a fault, some with a lightly loaded phase or with unmodelled solar on one phase, the same 5 have a flag or an outage's error bars as before.

**What remains (K230).** An ammeter's magnitude enters the table along one direction, and hardly contradicts the priors. Treating a small one as 0 in both components left 11 of 73, and flagged 2 more of the 480, so it was removed.
A meter of a single leg, or of a total, that falls to a fifth reads like a load that has fallen so. Only earlier snapshots could tell.

**Test.** `test_backfeed_refutes_no_open_conductor`.

**Cost.** One pass over the rows of each per-phase zone. No format changes.
