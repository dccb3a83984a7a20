# Meter files from spreadsheets were refused for their dates, and names for their accents

Found by saving sample files in other forms. `27.12.2026 13:30`, `2026/12/27 13:30` and `27 Dec 2026 13:30` were refused, although each has one meaning. They are now read. `01/02/2027` (unless [another date decides](meter-intervals.md)) and a
spreadsheet's day count stay errors, because they depend on the locale and on the program.

A name whose accent is a combining character, as macOS writes it, did not match the same name in the network, and the error showed two equal texts. Meter files and point maps now compare names in Unicode's
normal form C, through utf8proc. The compatibility forms were rejected, because they would make `m²` and `m2` ambiguous in maps that work today.

Tests: `ReadsASpreadsheetsUnambiguousDates` and `NameMatchesInEitherUnicodeNormalForm`.
