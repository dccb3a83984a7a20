# A commented point with a quoted comma got no warning

- **Found by** black-box testing.
- **Cause.** A comment's quotes were [ordinary characters](hash-row-ignores-quotes.md), so its cells shifted and it was no valid point.
- **Fix.** They count if the line is quoted correctly by itself, which cannot swallow the next one. No cost.
- **Test.** `PointMapTest.CommentedPointWithAQuotedCellIsReported`, which fails without the fix.
