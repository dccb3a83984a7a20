# A boolean matched a row's numeric codes

- **Found by** black-box testing. With `open_values` 1 and `closed_values` 2, `true` opened the breaker. With `good_values` 0, the quality `false` was good.
- **Cause.** A boolean sample has the value 1 or 0, which was compared with the row's numbers.
- **Fix.** For a status, that applies only if 0 and 1 are the two states. `false` under a quality's name matches only the word.
- **Rejected.** Never matching a number would stop rows that work: 0 and 1 for a boolean contact, or `good_values` 0 for the key `error`.
- **Cost.** An upgrade step for other rows that relied on it.
- **Tests.** `CollectorTest.BooleanIsANumberOnlyIfZeroAndOneAreTheStates` and `QualityFalseIsNotTheCodeZero`. Both fail without the fix.
