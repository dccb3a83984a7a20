# Quotes were ignored in a row whose sensor's name starts with `#`

- **Found by** black-box testing. A quoted note with a comma shifted the ratio out of its column: 5 kW instead of 400, without an error.
- **Cause.** The parser turned quoting off for every line that starts with `#`, and only the table knew which of those are comments.
- **Fix.** Both use one predicate on the first cell. No cost.
- **Test.** `PointMapTest.RowThatStartsWithAHashCanHaveQuotedCells`, which fails without the fix.
