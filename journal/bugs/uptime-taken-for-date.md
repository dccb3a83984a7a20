# An uptime of 1,950 hours was taken for a date

Found by black-box testing. A message with `"time": "1950h12m3s"` was invalid, so its meter was lost from 1,900 to 2,099 hours after its start.

The [check for unreadable dates](date-in-local-format.md) took the hours for a year. A number with a unit of hours or days is now no year.

Test: `CollectorTest.DateInAnyFormatIsRefusedAndAnUptimeIsIgnored`.
