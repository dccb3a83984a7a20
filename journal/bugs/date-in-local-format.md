# A day-old reading with a local date format counted as measured

Found by black-box testing. `08.01.2027 07:47:01`, an HTTP date and `20270108074707` were ignored, so the arrival time applied.

A default time key may hold an uptime, and only text that starts with a year counted as a date. A date is now also three fields with one separator, a year or
an English month, each beside a time of day, or a number that spells a date and time. Such a value is invalid, because the order of day and month is unknown.
Refusing all unreadable text would stop the devices that send an uptime.

Test: `CollectorTest.DateInAnyFormatIsRefusedAndAnUptimeIsIgnored`. Cost: such a device needs ISO 8601, or `none` in `time_key`.
