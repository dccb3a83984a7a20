# An unquoted decimal comma shifts a point's cells (open)

- **Found by** reading the code, and reproduced; 0.2.0 reads the row alike.
- **Symptom.** Under the header `address,sensor,unit,ratio,accuracy`, the cells `2,5,` give a ratio of 2 and an accuracy of 5 instead of a ratio of 2.5. `gridse points check --snapshots 0` exits with 0.
  Spreadsheets quote such a cell, so it takes a typed or scripted row.
- **Cause.** Trailing empty cells are dropped before a row's cell count is compared with the header's.
- **Rejected, without an implementation.** Counting them refuses the valid rows that end with an extra delimiter, which 0.2.0 reads, and which have the same bytes.
  It also misses a row that omits its empty cells: `2,5` is a valid ratio and accuracy.
- **Left to try.** Refusing only a row that has more cells than both the header and the other rows.
- **Workaround.** Quote the number. `gridse points list` prints the scale and the sigma.
- **Test.** `PointMapTest.UnquotedDecimalCommaBeforeAnEmptyCellIsRefused`, an expected failure.
