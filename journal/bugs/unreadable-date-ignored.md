# An unreadable date was replaced by the arrival time

Found by black-box testing. An hour-old value with a zone's name in its timestamp was measured.

Whatever did not parse was skipped as a possible uptime.

Zone names in brackets, `UTC`, lower case and U+2212 are read. Any other text that starts with a date and a time invalidates the
value.

Test: `CollectorTest.DateIsReadOrRefusedButNotIgnored`. Cost: none.
