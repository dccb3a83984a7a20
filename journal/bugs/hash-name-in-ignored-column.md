# A row was dropped if its first, ignored column had a name that starts with `#`

- **Found by** black-box testing. The open breaker `#3 Spur` was never applied, and `points check` passed.
- **Cause.** A name was exempt from being a comment only in the column `sensor`.
- **Fix.** The name of the row's own element is exempt in any first column. Other text there equals a row that was commented out, so it stays a comment, with a warning if the row is valid.
- **Rejected.** Refusing such a row would stop the maps that comment one out. No cost.
- **Test.** `PointMapTest.RowWithAHashInAnIgnoredFirstColumnIsReadOrReported`. The row is missing without the fix.
- **The same kind.** A mistyped name with `#` in the column `sensor` was dropped silently too, and now gets that warning: `MistypedNameThatStartsWithAHashIsReported`.
  It fails if the check for an unmatched point is removed, and `gridse points list` of d82f2e03 prints no warning for such rows.
