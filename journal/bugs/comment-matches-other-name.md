# A comment that started with any element's name was read as a row

- **Found by** black-box testing. With a load named `#2`, a breaker's row number 2 could not be commented out, and the comment `#2, metered since May` was refused.
- **Cause.** The [previous fix](hash-name-in-ignored-column.md) exempted every name in every first column.
- **Fix.** The name must be that of the element in the row's `sensor` cell. No cost.
- **Test.** `PointMapTest.NameOfAnotherElementStartsAComment`, which fails without the fix.
