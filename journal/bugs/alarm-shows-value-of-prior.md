# An alarm showed the value of a prior

**Found by** a developer, with a tester's script (core6-1).

**How it showed.** The only meter of a transformer at 137% fell silent. Its alarm stayed active, but showed a value below the limit without `data_missing`.

**Cause.** An inaccurate head sensor kept the status `estimated`, and there was no substitute, so no rule saw a loss of readings.

**Fix.** The [exposure](../alarm-exposure.md) covers priors, whatever the status.

**Test.** `LostReadingTest.ValueOfAPriorCountsAsMissing`.
