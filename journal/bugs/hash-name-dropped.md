# A row whose first cell started with `#` was dropped

Found by black-box testing. A breaker named `#3 feeder` was not followed.

Every such row was a comment.

It is data if the cell names an element in the `sensor` column, or is a spreadsheet's error. Deciding by the quotes would be
wrong, since spreadsheets add and remove them.

Test: `PointMapTest.NameOrSpreadsheetErrorThatStartsWithAHashIsNoComment`. Cost: none.
