# Quotes in a comment removed the rows after it

Found by black-box testing. Two of nine rows were lost without a message.

libcsv stays in a quoted cell if text follows the closing quote, also across lines.

A comment's quotes are now ordinary characters, and a row of several lines must be strictly valid. Strict mode for the whole file
would refuse a note such as `5" pipe`, which worked.

Test: `PointMapTest.QuotesInACommentOrANoteRemoveNoRows`. Cost: none.
