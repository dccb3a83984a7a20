# An alarm showed the value of a prior

**Found by** the reproduction script of another bug.

**How it showed.** The only meter of a transformer at 137% fell silent. Its alarm stayed active, but showed a value below the limit without `data_missing`.

**Cause.** An inaccurate head sensor kept the status `estimated`, and there was no substitute, so no rule saw a loss of readings.

**Fix.** The [exposure](../alarm-exposure.md) covers priors, whatever the status.

**Test.** `LostReadingTest.ValueOfAPriorCountsAsMissing`.
